package io.evenjoin.storage.partitioned;

import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.parquet.WriterPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The Parquet writers of the partition folders that a task attempt is writing. */
public final class FolderWriters implements AutoCloseable {
    /** The most writers that are open at once: enough for the hours of a day or the days of a month. */
    public static final int MAX_WRITERS = 32;

    /** The most files that are open at once on other machines. Further writers use {@link SpilledFiles}. */
    public static final int MAX_REMOTE_FILES = 4;

    /** @param spilled null if the writer's files go directly to their place */
    private record Open(ResultWriter writer, SpilledFiles spilled) {}

    private final FolderNames folders;
    private final WriterPool pool;
    private final FileSource files;
    private final int maxOpenFiles;
    private final SpillFile.Disk disk;
    private final Map<Integer, Open> open = new LinkedHashMap<>();

    /** @param files must give distinct names to all files, across folders too */
    public FolderWriters(
            FolderNames folders, WriterPool pool, FileSource files, int maxOpenFiles, SpillFile.Disk disk) {
        this.folders = folders;
        this.pool = pool;
        this.files = files;
        this.maxOpenFiles = maxOpenFiles;
        this.disk = disk;
    }

    /** Returns the folder's writer, or null if it has none and there is no memory for another. */
    ResultWriter of(int folder) {
        Open found = open.get(folder);
        if (found == null && pool.hasRoom()) {
            FileSource target = files.in(folders.path(folder));
            SpilledFiles spilled = open.size() < maxOpenFiles ? null : new SpilledFiles(target, disk);
            found = new Open(pool.newWriter(spilled == null ? target : spilled), spilled);
            open.put(folder, found);
        }
        return found == null ? null : found.writer();
    }

    /**
     * Writes all that is left of one folder after another, and returns their files. It keeps a few open, so that they share
     * their trials of encodings and wait for the disk together.
     */
    public List<DataFile> writeInTurn(List<Integer> whole, ObjIntConsumer<OutputSink<?>> rows, Runnable stopIfKilled) {
        List<DataFile> finished = new ArrayList<>();
        for (int folder : whole) {
            if (!pool.hasRoom() || open.size() >= Math.max(1, maxOpenFiles)) {
                finished.addAll(finish(stopIfKilled));
            }
            rows.accept(of(folder), folder);
            of(folder).endFiles();
        }
        finished.addAll(finish(stopIfKilled));
        return finished;
    }

    public int openWriters() {
        return open.size();
    }

    boolean isOpen(int folder) {
        return open.containsKey(folder);
    }

    /** Finishes all writers, which makes room for others. Their files are forced to disk at the same time. */
    List<DataFile> finish(Runnable stopIfKilled) {
        open.values().forEach(each -> each.writer().endFiles());
        List<DataFile> finished = new ArrayList<>();
        for (int folder : List.copyOf(open.keySet())) {
            stopIfKilled.run();
            Open each = open.get(folder);
            for (DataFile file : each.writer().finish()) {
                DataFile placed = each.spilled() == null ? file : each.spilled().upload(file);
                finished.add(placed.in(folders.path(folder)).withPartition(folders.values(folder)));
            }
            closeAll(List.of(open.remove(folder)).iterator());
        }
        return finished;
    }

    @Override
    public void close() {
        try (pool) {
            closeAll(open.values().iterator());
        }
    }

    private static void closeAll(Iterator<Open> remaining) {
        if (remaining.hasNext()) {
            Open next = remaining.next();
            try (SpilledFiles unusedFiles = next.spilled();
                    ResultWriter unusedWriter = next.writer()) {
                closeAll(remaining);
            }
        }
    }
}
