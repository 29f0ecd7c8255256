# S3: `cluster up` let any local user run code as its owner

**How it showed.** Another user of the machine submitted a driver to the master on its loopback address. A worker ran it, and it made a file in a folder that only the cluster's owner could write.

**Cause.** A cluster on loopback had no secret, as if loopback were private. The nodes' folders were readable by all, too.

**Fix.** Every cluster has a secret. `cluster up` makes `DIR/secret` with mode 600, also in a folder of 0.2.0, whose nodes it then restarts. A node on loopback without `--secret-file` takes the secret of the local cluster around its folder, or else `~/.evenjoin/secret`, which it makes. Such a file is refused if another user owns it. A node closes its `conf`, `logs`, `scratch` and `store` to other users.

**Test.** `StrangersIT` tries the master, the worker, the driver and the executor without the secret, and checks the modes. `RejoinIT.aClusterWithoutASecretGetsOneAndKeepsItsFiles`.

**Cost.** A local cluster now encrypts Spark's traffic, as one on several machines always did; that was not timed. Another Spark application needs the secret to use its master. A client's folder of 0.2.0 without a secret must be written again by `node client`.

**Found by** the review of 0.2.0.
