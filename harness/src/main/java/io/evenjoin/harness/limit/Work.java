package io.evenjoin.harness.limit;

import java.io.Serializable;

/** The bytes that each machine shuffles and writes, and how many disks get each byte that it writes. */
record Work(long shuffleBytes, long resultBytes, int copies) implements Serializable {}
