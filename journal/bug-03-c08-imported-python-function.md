# A retry was skipped although its imported Python function had changed

**Found by** an independent test of reruns.

**How it showed.** The folder kept the values of the old function.

**Cause.** Python pickles an imported function by its name.

**Fix.** A statement's identity has the source of each module that the pickle names, if the driver finds it (`PythonModules`). Installed packages, a Connect client's files and further imports stay unseen. Asking for every imported function would stop every unchanged retry that has one.

**Test.** `PythonModulesTest`. The whole path needs Python, and was checked with separate PySpark drivers.

**Cost.** Any edit of such a module makes the statement another one.
