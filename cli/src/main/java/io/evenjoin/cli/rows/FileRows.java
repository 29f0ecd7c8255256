package io.evenjoin.cli.rows;

import java.io.Closeable;
import java.util.Iterator;
import org.apache.commons.io.IOUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.util.TaskCompletionListener;
import scala.collection.AbstractIterator;

/** The rows of an open file. It is closed after the last one, or when the task that reads it ends. */
public final class FileRows extends AbstractIterator<InternalRow> {
    private final Closeable file;
    private final Iterator<InternalRow> rows;
    private boolean isOpen = true;

    public FileRows(Closeable file, Iterator<InternalRow> rows) {
        this.file = file;
        this.rows = rows;
        if (TaskContext.get() != null) {
            TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> close());
        }
    }

    @Override
    public boolean hasNext() {
        if (isOpen && !rows.hasNext()) {
            close();
        }
        return isOpen;
    }

    @Override
    public InternalRow next() {
        return rows.next();
    }

    private void close() {
        if (isOpen) {
            isOpen = false;
            IOUtils.closeQuietly(file);
        }
    }
}
