# O4: a cipher's key in the manifest, and a storage secret in the event log

**How it showed.** The key of `aes_encrypt` in an ON clause was in `_manifest.json`, in hexadecimal. A batch's `SET fs.s3a.secret.key=...` was in Spark's event log.

**Cause.** The manifest quoted the ON clause. A batch ran each `SET` as a query, once for every later statement, and Spark does not redact that query's plan.

**Fix.** The manifest names only the clause's columns. A list of the functions that take keys would have missed salts and UDFs.
A batch runs Spark's `SetCommand` directly, without a query. The value then reaches the log only among a query's changed settings, to which `spark.redaction.regex` applies.

**What is left.** The command line's `--where`, filters and `--select` are stored as typed, since `verify` computes the result from them.

**Tests.** `ManifestSecretsTest`, which was an expected failure, `PrivateResultTest` and `SecretSettingTest`. Before the fix, such a batch had the value on two lines of its log.

**Found by** an independent test of the operator's tools.
