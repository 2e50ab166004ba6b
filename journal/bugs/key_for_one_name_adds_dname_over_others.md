# A key for one name added a DNAME over others

Script: `key_for_one_name_adds_dname_over_others`. Found by the independent check of keys.

**How it showed.** A key with `names = ["wiki.earth."]` added a DNAME there. It then decided every name below, and their own keys were refused.

**Cause.** `Scope.require` judged an edit's owner and type, and not the names whose answers it decides.

**Fix.** NS, DS and DNAME also need the right to every name below, unless the key's `types` lists them. A deletion of all of a name's sets is judged in the log, so the log now carries the patterns that bear on such names. One flag for the whole update was weighed, but a key may have the subtree of one name and not of another.

**Cost.** A key that keeps a delegation must list NS and DS, or be given `*.NAME`.

**Test.** `ScopeTest`, `UpdaterTest.aKeyForOneNameDoesNotDeleteItsDelegationWithAllOfItsSets`, and the invariant `KEY_KEEPS_TO_ITS_NAMES`.
