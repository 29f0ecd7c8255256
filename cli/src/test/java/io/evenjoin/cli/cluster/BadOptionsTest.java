package io.evenjoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadOptionsTest {
    @TempDir
    private Path folder;

    private final String home = System.getProperty("user.home");

    /** A node on loopback makes its secret there. */
    @BeforeEach
    void useAnotherHome(@TempDir Path another) {
        System.setProperty("user.home", another.toString());
    }

    @AfterEach
    void restoreHome() {
        System.setProperty("user.home", home);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            node worker --host 192.0.2.1 --coordinators 192.0.2.9                | there is no --secret-file
            node worker --host 127.0.0.1 --coordinators a --secret-file missing  | No secret can be read
            node worker --host 127.0.0.1 --coordinators a,b                      | one host, or three
            node worker --host 127.0.0.1 --coordinators a --memory lots          | --memory is 'lots'
            node coordinator --host 127.0.0.1 --coordinators a                   | is not among --coordinators
            node coordinator --host 127.0.0.1 --coordinators 127.0.0.1 --lost b  | --lost b
            cluster up --workers 0                                               | --workers is 0
            cluster up --coordinators 2                                          | --coordinators is 2
            cluster up --port 70000                                              | --port is 70000
            cluster status                                                       | is not the folder of a cluster
            """)
    void isRefusedAndLeavesNothing(String command, String problem) {
        Run.of(List.of(command.split(" ", -1)), "--dir", folder).failed(2, "BAD_OPTION", problem);

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderInWhichNoDataNodeWouldStartIsRefused() {
        Run.of("cluster", "up", "--dir", folder.resolve("my cluster")).failed(2, "BAD_OPTION", "HDFS cannot keep");

        assertThat(folder).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"rw-r--r--", "rw-r-----", "rw-----w-"})
    void aSecretThatOthersMayReadOrChangeIsRefused(String mode) throws IOException {
        Path secret = Files.writeString(folder.resolve("secret"), "long enough to be a secret");
        Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString(mode));

        Run.of(
                        "node",
                        "coordinator",
                        "--host=127.0.0.1",
                        "--coordinators=127.0.0.1",
                        "--dir",
                        folder.resolve("node"),
                        "--secret-file",
                        secret)
                .failed(2, "BAD_OPTION", "Other users may read or change", "chmod 600");
    }

    @ParameterizedTest
    @CsvSource({"cluster up --workers=1", "node init", "node client --host=127.0.0.1 --coordinators=127.0.0.1"})
    @EnabledIfSystemProperty(
            named = "user.name",
            matches = "root",
            disabledReason = "Only root can give a folder away.")
    void anotherUsersFolderIsRefused(String command) throws IOException {
        Files.setAttribute(folder, "unix:uid", 12_345);

        Run.of(List.of(command.split(" ", -1)), "--dir", folder).failed(2, "BAD_OPTION", "belongs to another user");

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aClusterIsNotCreatedAmongOtherFiles() throws IOException {
        Files.writeString(folder.resolve("notes"), "mine");

        Run.of("cluster", "up", "--dir", folder).failed(2, "BAD_OPTION", "something other than a local cluster");
    }
}
