/**
 * Moves the blocks of buckets to the workers that will join them, while the mappers still run.
 *
 * <pre>
 *   mapper --(where its file is, and its blocks' lengths)--> OutputLog on the driver
 *      |                                                        | each Puller asks for its part
 *      +---- one transfer for each home ---> Puller <-----------+
 *                                              |
 *                                          BucketCopy, a file for each bucket ---> CopiedFrames ---> the join
 * </pre>
 *
 * The mappers' files stay the truth. A copy may be incomplete, damaged or dropped at any time: whatever it lacks is fetched from
 * the mappers, and the frames of either source are checked alike. So a fault here costs only time.
 */
package io.evenjoin.spark.shuffle.early;
