# `apt install` kept the old release

**Found by** the operator tester, a model.

**Symptom.** Over an earlier release, `apt-get --simulate install` said "surge is already the newest version (0.1.0)".

**Cause.** The package took its version from the binary, and no release had changed that.

**Fix.** The version is 0.2.0, and the package's revision is the time of its build, so that a build between two releases
upgrades too. `build-deb` removes earlier packages, which the documented wildcard would also match.

**Cost.** None.

**Test.** `tests/clients/test_package.py`.
