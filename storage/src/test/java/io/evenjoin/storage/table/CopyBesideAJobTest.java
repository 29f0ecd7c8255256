package io.evenjoin.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.commit.FolderOutput;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.PendingCommit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyBesideAJobTest {
    @Test
    void aCopyLeavesOutTheFolderOfARunningJob(@TempDir Path folder) throws IOException {
        Path results = Files.createDirectory(folder.resolve("results"));
        Files.writeString(results.resolve("notes"), "text");
        InputDescription input = new InputDescription("input", 1, 1, "digest");
        Configuration hadoop = new Configuration();

        try (var running = (PendingCommit) FolderOutput.of(hadoop, "file:" + results + "/out")
                .begin(new JobDescription(input, input, Map.of()), IfExists.KEEP)) {
            new AtomicCopy(hadoop, "file:" + results, "file:" + folder + "/copy").run();
        }

        assertThat(folder.resolve("copy").toFile().list()).containsExactly("notes");
    }
}
