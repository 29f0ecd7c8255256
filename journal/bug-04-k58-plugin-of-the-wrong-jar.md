# K58: the plugin of the wrong jar gave a linkage error

**Cause.** The extension checked the version of Spark, and the plugin in the same jar did not.

**Fix.** The plugin compares the line that it was built for with Spark's version. If they differ, it stays off and says so, as the extension does.

**What is left.** A trial cluster checks its workers' versions when a command starts. One that joins later is not checked. No fix was tried.

**Test.** `ResiliencePluginTest.isOffOnAnotherLineOfSpark`.

**Found by** reading the documents.
