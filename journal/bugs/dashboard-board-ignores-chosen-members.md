# The product panel ignored a chosen category

**Found by** an independent tester (a model).

**Symptom.** After a category was picked in *Choose*, the panel listed all departments and the chain's total. Regions did the same for several chosen stores.

**Cause.** A board dropped the selection at and below its level, although only the former hides siblings.

**Fix.** It drops only that of its level, and its heading names the rest.

**Tests.** `analyst.TestDashboardWithUnevenStores/chosen_members`.
