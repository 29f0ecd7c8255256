package io.evenjoin.storage.scan;

/** Is told of the memory that a reader is about to take. Each method may wait until the executor has room. */
public interface ScanMemory {
    /** For a reader that nobody is charged for. */
    ScanMemory UNCHARGED = new ScanMemory() {
        @Override
        public void expect(long bytes) {}

        @Override
        public void expectShared(Object what, long bytes) {}

        @Override
        public void expectRows(long bytes) {}
    };

    /** The reader will hold at least so many bytes in all. */
    void expect(long bytes);

    /** It will also hold this, together with other tasks, in place of what it has shared before. */
    void expectShared(Object what, long bytes);

    /** It will hand on batches of this size, since their rows cannot be divided. */
    void expectRows(long bytes);
}
