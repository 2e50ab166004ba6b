# The package of 0.1 did not start over a later one

Script: `earlier_package_does_not_start` (K63). Found when that row of the list was tried.

**How it showed.** A gateway went back to 0.1 by the manual's steps, and ended at every start with `NoSuchMethodError`.

**Cause.** The launcher of 0.1 makes a start-up cache only if `lib/start.log` is missing. The later version had left that file, and its own cache under the same names.

**Fix.** The launcher now logs to `cache.log`, and deletes `start.log`. If it finds one, an earlier version has been there, so it makes its cache again.

**Test.** `PackageIT` checks that a package which has made its cache leaves no `start.log`. Only the script runs 0.1 itself.

**Cost.** None. Going back from 0.2 or 0.3 to 0.1 still needs an emptied folder, since those launchers are released.

## What the independent checks tried

The independent check only read the launcher's change, and saw no fault.
