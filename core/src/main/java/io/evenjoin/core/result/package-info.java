/**
 * The join's output as a writer or an operator receives it: positions in the input batches, with large products left
 * unexpanded. Start at {@link OutputBatch}.
 */
package io.evenjoin.core.result;
