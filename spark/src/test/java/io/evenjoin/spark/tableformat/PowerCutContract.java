package io.evenjoin.spark.tableformat;

import static io.evenjoin.spark.tableformat.CommitContract.ROWS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * A format's writes to an ext4 in an image file, which needs root. A copy of the image has only what has reached the
 * disk, and so is what a power cut would leave.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class PowerCutContract {
    private Path scratch;
    Lake lake;

    abstract Format format();

    Map<String, Object> settings() {
        return Map.of();
    }

    String lakeFolder() {
        return scratch.resolve("disk/lake").toString();
    }

    @BeforeAll
    void mount(@TempDir Path folder) throws Exception {
        scratch = folder;
        assumeTrue(
                shell(
                        "mkdir disk after && truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk"),
                "this user can mount an image");
        lake = new Lake(format(), lakeFolder(), settings());
    }

    @AfterAll
    void unmount() throws Exception {
        if (lake != null) {
            lake.close();
        }
        shell("umount -l disk");
    }

    @Test
    void aWriteThatHasReturnedIsOnTheDisk() throws Exception {
        Lake.Table table = lake.table("cut");
        for (String statement : List.of(
                "CREATE TABLE $t $using AS ",
                "INSERT INTO $t ",
                "INSERT OVERWRITE $t ",
                "REPLACE TABLE $t $using AS ")) {
            lake.ours.sql(table.text(statement + ROWS));
            assertThat(lostInAPowerCut()).as(statement).isEmpty();
        }
    }

    /** The files that would be missing or would differ. */
    List<Path> lostInAPowerCut() throws Exception {
        Path disk = scratch.resolve("disk");
        // This commits ext4's journal, as happens every 5 s. The contents of files are written only after 30 s.
        try (FileChannel other = FileChannel.open(disk.resolve(UUID.randomUUID().toString()), CREATE_NEW, WRITE)) {
            other.force(true);
        }
        assertThat(shell("cp disk.img after.img && mount -o loop after.img after"))
                .isTrue();
        try (Stream<Path> files = Files.walk(disk.resolve("lake"))) {
            return files.filter(Files::isRegularFile)
                    .map(disk::relativize)
                    .filter(file ->
                            !isSame(disk.resolve(file), scratch.resolve("after").resolve(file)))
                    .toList();
        } finally {
            shell("umount -l after && rm after.img");
        }
    }

    private static boolean isSame(Path file, Path copy) {
        try {
            return Files.mismatch(file, copy) == -1;
        } catch (IOException lost) {
            return false;
        }
    }

    private boolean shell(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", command)
                        .directory(scratch.toFile())
                        .start()
                        .waitFor()
                == 0;
    }
}
