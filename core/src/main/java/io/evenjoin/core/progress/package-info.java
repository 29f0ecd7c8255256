/**
 * The parts of a join that can be done apart from each other. A run joins only some
 * {@link io.evenjoin.core.key.KeyRanges ranges of keys} at a time if its shuffle would not fit on the disks
 * ({@link io.evenjoin.core.progress.Waves}), and leaves out those that an earlier run has finished
 * ({@link io.evenjoin.core.progress.FinishedWork}).
 */
package io.evenjoin.core.progress;
