package io.evenjoin.spark.scan;

import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.scan.ScanMemory;
import org.apache.spark.TaskContext;

/** Charges a reader's memory to its task, and makes it wait if the executor has none left. */
final class ReaderMemory implements ScanMemory, AutoCloseable {
    private final TaskContext context;
    private final TaskMemory ofReader;

    /** Outlasts the reader, since the mapper and the writer flush their copies after the last batch. */
    private TaskMemory ofCopies;

    ReaderMemory(TaskContext context) {
        this.context = context;
        ofReader = TaskMemory.reserve(context, 0);
    }

    @Override
    public void expect(long bytes) {
        ofReader.await(bytes);
    }

    @Override
    public void expectShared(Object what, long bytes) {
        ofReader.awaitShared(what, bytes);
    }

    @Override
    public void expectRows(long bytes) {
        if (bytes > TaskMemory.LARGE_ROW_BYTES) {
            ofCopies = ofCopies == null ? TaskMemory.reserve(context, 0) : ofCopies;
            ofCopies.awaitCopiesOf(bytes);
        }
    }

    @Override
    public void close() {
        ofReader.close();
    }
}
