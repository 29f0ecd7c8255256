package io.evenjoin.cli.table;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.spark.scan.Footers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the driver asks of a remote file system for each folder and file of a table. */
class ManyFilesTest {
    private static final int DAYS = 3;
    private static final Queue<String> LISTED = new ConcurrentLinkedQueue<>();
    private static final Queue<String> OPENERS = new ConcurrentLinkedQueue<>();
    private static final AtomicReference<CountDownLatch> LISTING = new AtomicReference<>();

    private Workspace work;

    /** Lets a day be listed only while all the others are. */
    public static final class Remote extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("remote:///");
        }

        @Override
        public FileStatus[] listStatus(Path folder) throws IOException {
            if (folder.getName().startsWith("day=")) {
                LISTED.add(folder.getName());
                LISTING.get().countDown();
                assertThat(Failable.getAsBoolean(() -> LISTING.get().await(1, TimeUnit.MINUTES)))
                        .isTrue();
            }
            return super.listStatus(folder);
        }

        @Override
        public FSDataInputStream open(Path file, int bufferSize) throws IOException {
            if (file.getName().equals("2.parquet")) {
                OPENERS.add(Thread.currentThread().getName());
            }
            return super.open(file, bufferSize);
        }
    }

    @BeforeEach
    void writeTables(@TempDir java.nio.file.Path folder) throws Exception {
        work = new Workspace(folder).write("right/1.parquet", "SELECT 1 k, 'r' r");
        for (int day = 1; day <= DAYS; day++) {
            work.write("left/day=" + day + "/1.parquet", "SELECT 1 k, " + (day == 2 ? "5000000000" : day) + " v");
            Files.copy(work.path("left/day=" + day + "/1.parquet"), work.path("left/day=" + day + "/2.parquet"));
        }
        LISTED.clear();
        OPENERS.clear();
        LISTING.set(new CountDownLatch(DAYS));
    }

    @Test
    void listsEachFolderOnceAndAllAtATime() throws Exception {
        join("auto").succeeded();

        assertThat(LISTED).containsExactlyInAnyOrder("day=1", "day=2", "day=3");
        assertThat(OPENERS).noneMatch(ManyFilesTest::readsFootersForATask);
    }

    @Test
    void typesWidenAndFiltersApplyIfWorkersReadTheFooters() throws Exception {
        join("always").succeeded();

        assertThat(work.rows()).containsExactlyInAnyOrder("5000000000 2", "5000000000 2", "3 3", "3 3");
        assertThat(OPENERS).filteredOn(ManyFilesTest::readsFootersForATask).hasSize(2 * DAYS);
    }

    @Test
    void workersReadAFooterOnceIfAllFilesHaveTheSameColumns() throws Exception {
        for (String file : List.of("1.parquet", "2.parquet")) {
            Files.copy(work.path("left/day=3/" + file), work.path("left/day=2/" + file), REPLACE_EXISTING);
        }

        join("always").succeeded();

        assertThat(work.rows()).containsExactlyInAnyOrder("3 2", "3 2", "3 3", "3 3");
        assertThat(OPENERS).filteredOn(ManyFilesTest::readsFootersForATask).hasSize(DAYS);
    }

    /** The odd file is the second, which the driver does not sample. The filter keeps the scan from reading its footer. */
    @Test
    void aFileAmongThousandsStillAddsItsColumnOrGivesItsError() throws Exception {
        work.write("many/day=0/a.parquet", "SELECT 2 k, 1 v")
                .write("odd.parquet", "SELECT 1 k, 5000000000 v, 'x' added");
        Files.createDirectory(work.path("many/day=1"));
        for (int file = 0; file < Footers.MAX_DRIVER_FILES; file++) {
            Files.copy(work.path("many/day=0/a.parquet"), work.path("many/day=1/" + file + ".parquet"));
        }
        Files.copy(work.path("odd.parquet"), work.path("many/day=0/b.parquet"));

        joinMany("--select=left.*").succeeded();
        assertThat(work.rows()).containsExactly("1 5000000000 x 0");

        joinMany("--select=added").succeeded();
        assertThat(work.rows()).containsExactly("x");

        joinMany("--select=left.*", "--left-filter=day = 1").succeeded();
        assertThat(work.columns()).anyMatch(column -> column.startsWith("added"));

        Files.writeString(work.path("many/day=0/b.parquet"), "PAR1 and no more");
        joinMany("--select=left.*").failed(2, "CORRUPT_INPUT", "b.parquet");
    }

    private Run joinMany(String... options) {
        return Run.of(Stream.concat(
                        Stream.of(
                                "join",
                                work.path("many"),
                                work.path("right"),
                                "--out",
                                work.out(),
                                "--overwrite",
                                "--master=local[2]",
                                "--on=k",
                                "--conf=spark.evenjoin.footersOnWorkers=always"),
                        Stream.of(options))
                .toArray());
    }

    private static boolean readsFootersForATask(String thread) {
        return thread.startsWith("evenjoin-files");
    }

    private Run join(String footersOnWorkers) {
        return Run.of(
                "join",
                "remote://" + work.path("left"),
                work.path("right"),
                "--out",
                work.out(),
                "--master=local[2]",
                "--on=k",
                "--select=v, day",
                "--left-filter=v > 1",
                "--conf=spark.hadoop.fs.remote.impl=" + Remote.class.getName(),
                "--conf=spark.evenjoin.footersOnWorkers=" + footersOnWorkers);
    }
}
