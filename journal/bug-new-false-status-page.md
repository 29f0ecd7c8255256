# An impostor could give a false status of a Spark master or worker

**How it showed.** By reading, after [the other ports were closed to impostors](bug-new-impostor-at-a-stopped-port.md). A program at a stopped master's port that said `ALIVE` was believed. Such a page decides who waits, restarts or gives up.

**Cause.** HTTP's digest proves only who the client is.

**Fix.** A daemon signs its status with the secret, together with its address and the request's digest (`StatusSignature`). Any other page counts as no answer.
TLS in Spark would have opened a second port on each daemon. An impostor can still refuse the secret, which nobody can tell from a wrong one.

**Test.** `StatusSignatureTest` has a page without a signature, another daemon's, an altered one and a repeated one. All four cases fail without the check. Every test of a cluster needs the real daemons' signatures.

**Cost.** The protocol changes, so commands and nodes must be of the same version.

**Found by** reading the code.
