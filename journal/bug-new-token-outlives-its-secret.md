# A delegation token outlived the secret under which it was fetched

**How it showed.** An independent test fetched a token, changed the cluster's secret as the guide says, and then read and deleted a new table with the token alone.

**Cause.** The name node keeps its tokens in its store, and nothing tied them to the secret.

**Fix.** Each name node notes in its store since when it has had the present secret, and does not find a token that was issued before (`OldTokens`). Nothing is written to the journal, so this holds in safe mode too.
A coordinator compares another's time of issue with its own clock. If clocks differ by more than the cluster was down, change the secret once more after that time.

**Test.** `ChangedSecretIT`, with one coordinator and with three.

**Cost.** One more small file in the store. At first, [a coordinator with an empty disk refused all tokens from before](bug-04-replaced-coordinator-refuses-tokens.md).

**Found by** an independent test of the operator's tools.
