# The package's upgrade failed beside a masked unit

**Found by** an independent tester (a model).

**Symptom.** By reading: systemd 252 refuses `try-restart` for a masked unit, which left the package half-configured. It was confirmed only with a mock of that behaviour, not with a running systemd.

**Cause.** `postinst` restarted all four units in one call under `set -e`, and bypassed `policy-rc.d`.

**Fix.** It restarts each loaded unit through `deb-systemd-invoke`. That helper's `restart` was rejected, since it would start an enabled unit that the operator has stopped.

**Tests.** `packaging.TestUpgradeRestartsTheOtherUnitsBesideAMaskedOne`.
