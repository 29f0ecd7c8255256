# S12: a secret that every user could read was accepted

**How it showed.** A node started with a `--secret-file` of mode 644, so any user of that machine could take the secret and run code on the cluster.

**Cause.** Only the secret's length was checked. The error's own remedy made such a file under the usual umask.

**Fix.** As with a key of SSH, a file with any permission for its group or for others is refused, with exit code 2. The remedy sets the umask.

**Test.** `BadOptionsTest.aSecretThatOthersMayReadOrChangeIsRefused`.

**Cost.** Nodes and clients with such a file need `chmod 600`. Each user needs a copy of their own.

**Found by** the review of 0.2.0.
