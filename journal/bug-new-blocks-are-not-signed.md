# K30: blocks could be altered on their way

**How it showed.** By reading, and then in a test. Five bytes of an encrypted block were changed between a data node and its reader, without the secret. The reader got other bytes, and no error.

**Cause.** HDFS encrypts blocks with AES in counter mode and does not sign them. Its checksum is a CRC, so a change by the CRC's own polynomial passes.

**The first attempt.** Without `dfs.encrypt.data.transfer.cipher.suites`, HDFS wraps blocks in its login's own cipher, which is signed, and the test passes. But that cipher is Triple DES or RC4, which are both withdrawn.
With Triple DES, a `put` of 256 MB to three workers took 67 s in place of 5, and a `get` 31 s in place of 4 (one run each, on a busy machine). We undid it, and wrongly concluded that a mechanism of our own would lock out every other program.
The level `integrity` signs but does not encrypt. A digest for each file, kept by the name node, cannot check a read of some columns.

**Fix.** We already replace the factories of HDFS's login, so we can replace its wrapping too. Our clients and data nodes use AES-GCM there (`SealedFrames`), with a new key for each connection, which travels under the login's cipher as HDFS's own keys do.
Each side learns that the other is ours from a field that the login's hash covers: the realm, and the name in which the client logs in. A data node no longer offers the login's weak ciphers.

**Cost.** With 512 MB and three workers, all on three busy cores, `put` took 12.9 and 10.1 s in place of 9.2 and 8.7, and `get` 7.8 and 6.6 s in place of 5.9 and 5.7.

**What is left.** Other programs still get HDFS's unsigned cipher, unless they choose Triple DES. No cryptographer has reviewed the exchange.

**Tests.** `AlteredBlockIT`, which was an expected failure, and `SealedFramesTest`.

**Found by** reading the code.
