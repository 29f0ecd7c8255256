# A data node whose clock was ten hours ahead would refuse every block

**How it showed.** We found it by reading Hadoop's source, while looking for ways in which a long-lived process could lose its access. No clock was moved.

**Cause.** Kerberos had brought block tokens. The name node lets them expire after ten hours by its own clock, and a data node checks that by its own.

**Fix.** They last ten years, and so do their keys. They no longer cross the network in clear. Our drivers and executors use no delegation token: the name node's log shows only logins by Kerberos.

**Test.** `SecuredClusterIT` checks when a token ends.

**Cost.** Whoever once held the secret can use a token that they kept, until the name nodes and data nodes restart, as they do when the secret is changed.
