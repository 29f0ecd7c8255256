/**
 * The streamed join. Each executor holds one side as a {@link io.evenjoin.core.stream.SharedTable}, and the mappers of
 * the other side join their rows with it as they read them. Only the keys that have many rows in the table are routed.
 *
 * <pre>
 *   built side ----> chunks --> index --+-- keys with many rows ------------------+
 *                                       |                                         +--> route 1 --> tiles
 *   streamed side -------------> look up +-- rows of those keys -------------------+
 *                                       +-- all others --> pairs and padding --> the output
 *                                                      +-> the table's matches --> its padding
 * </pre>
 */
package io.evenjoin.core.stream;
