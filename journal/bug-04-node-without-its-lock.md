# A node whose folder was replaced could not be stopped

**Found by** an independent test of the operator's tools.

**How it showed.** The whole disk of a running coordinator was replaced. It caught up and voted, but `cluster status` called it down, `cluster down` left it running, and every `cluster up` failed on its ports.

**Cause.** Commands find a node by its lock on `node.pid`, and that had gone with the old disk. [An earlier fix](bug-04-swapped-disk-votes.md) wrote everything else again.

**Fix.** A node ends, with its daemons, once its folder has another `node.pid` or none. Its next start is an ordinary one. Locking the new folder was dropped: another node may have started there, and a cluster that its user has deleted would come back.

**Cost.** Such a node must be started again. So must [one of three coordinators whose `store` alone is replaced](bug-04-swapped-disk-votes.md).

**Test.** `RejoinIT.aNodeWhoseFolderIsReplacedEndsSoThatItCanBeStartedAgain`.
