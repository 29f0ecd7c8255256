# S18: the wheel ran a script that another user had planted

**How it showed.** With `XDG_CACHE_HOME` in a shared folder, another user made the cache folder first, and the command ran their launcher.

**Cause.** A folder of the right name was taken to be ours.

**Fix.** The folder and all above it must belong to this user or root, and others must not be able to replace what is in them. Otherwise the command fails and names the folder.

**Test.** `python/tests/check_cache.py`, which `.ci/install` runs.

**Cost.** A cache below a folder that a shared group may write is refused.

**Found by** the review of 0.2.0.
