# A click on a name in a menu closed it without choosing

**Found by** an independent tester (a model).

**Symptom.** In either *Choose* menu, a click on a member's name left the filter unchanged, so the chain's figures could be read as filtered ones.

**Cause.** A label takes no focus, so the focus went to the surrounding path, which counts as outside. The tests had clicked only the check boxes.

**Fix.** The menu itself can take the focus.

**Tests.** `analyst.TestDashboardWithUnevenStores/menu_text`.
