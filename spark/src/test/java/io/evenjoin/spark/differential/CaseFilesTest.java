package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.differential.Sessions.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each {@link CaseFile}. A query must give its expected lines both on a stock Spark and with the extension. */
class CaseFilesTest {
    private static SparkSession context;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        context = Sessions.start();
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    @ParameterizedTest
    @MethodSource("io.evenjoin.spark.differential.CaseFile#all")
    void givesTheExpectedLines(CaseFile file) throws IOException {
        Sessions sessions = new Sessions(folder);
        file.forEach(sessions::set, sessions::table, query -> check(query, sessions));
    }

    private static void check(CaseFile.Query entry, Sessions sessions) {
        String query = entry.sql();
        List<String> expected = entry.sortedLines();
        assertThat(sessions.ofStock(query).lines()).as("stock Spark: %s", query).isEqualTo(expected);
        Outcome ours = sessions.ofOurs(query, entry.isWritten());
        assertThat(ours.lines()).as("with the extension: %s", query).isEqualTo(expected);
        if (!ours.failed()) {
            assertThat(sessions.events().contains(Event.JOINED))
                    .as("whether our operator ran: %s", query)
                    .isEqualTo(!entry.kind().equals("spark"));
        }
    }
}
