# A tile could get the kept matches of another

**How it showed.** No job is known to have met it. Two tiles' matches of the same length and CRC were kept under one name, and both tiles then found the same ones. The other tile's matched rows
would be padded as well as paired, or be missing from a semi join, and no count would show it. Among 20,000 tiles whose matches have one length, that happens in about one round of 20.

**Cause.** The fix of [M1](bug-m01-match-bitmaps-on-the-driver.md) names kept matches by their checksum. That had 64 bits, but was made from the length and a CRC of 32.
Such a check is enough to compare two values, and not to tell thousands apart.

**Fix.** The checksum is 63 bits of a SHA-256. We found no other place where a CRC serves as a name.

**Test.** `KeptMatchesTest.eachTileFindsItsOwnMatches` searches for two such tiles, and keeps both.

**Cost.** Kept matches are hashed twice with SHA-256, and not with a CRC. We did not measure that.

**Found by** reading the code.
