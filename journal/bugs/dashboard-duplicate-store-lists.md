# Store lists could not be told apart

**Found by** an independent tester (a model).

**Symptom.** A list could take the name of another list or a group, and a second Enter saved it twice. A deleted list gave `cannot show the choice "list:a6f3…"`.

**Cause.** The form checked no name, and drew a new id for each submission.

**Fix.** It refuses a name that the page already offers, ignores a submission during a save, and says that a list has been deleted. The API accepts any name, as a restore of lost lists needs.

**Tests.** `analyst.TestDashboardWithUnevenStores/list_names`.
