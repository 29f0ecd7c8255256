package io.evenjoin.harness.faults.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.client.SqlReference.Clicks;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.schedule.Tables;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlReferenceTest {
    private static final String NUMBERED = "FROM (VALUES %s) t(click_id, row_id)";

    @Test
    void idsMayBeAnyButMustBeUniqueAndOneForEachClick() throws SQLException {
        Fingerprint truth = fingerprint(NUMBERED.formatted("(1, 1), (1, 1), (2, 2), (NULL, NULL)"));

        assertThat(fingerprint(NUMBERED.formatted("(1, 9), (1, 9), (2, 5), (NULL, NULL)")))
                .isEqualTo(truth);
        assertThat(fingerprint(NUMBERED.formatted("(1, 9), (1, 9), (2, 9), (NULL, NULL)")))
                .isNotEqualTo(truth);
        assertThat(fingerprint(NUMBERED.formatted("(1, 9), (1, 8), (2, 5), (NULL, NULL)")))
                .isNotEqualTo(truth);
        assertThat(fingerprint(NUMBERED.formatted("(1, 9), (1, 8), (2, 8), (NULL, NULL)")))
                .isNotEqualTo(truth);
    }

    @Test
    void aDeduplicationMayKeepEitherRowOfAClickButOnlyOne() throws SQLException {
        String pairs = "FROM (VALUES %s) t(click_id, feed)";
        Fingerprint truth = fingerprint(pairs.formatted("(10, 0), (10, 0), (11, 0), (NULL, NULL)"));

        assertThat(fingerprint(pairs.formatted("(10, 1), (10, 1), (11, 0), (NULL, NULL)")))
                .isEqualTo(truth);
        assertThat(fingerprint(pairs.formatted("(10, 0), (10, 1), (11, 0), (NULL, NULL)")))
                .isNotEqualTo(truth);
        assertThat(fingerprint(pairs.formatted("(10, 0), (10, 0), (11, 1), (NULL, NULL)")))
                .isNotEqualTo(truth);
        assertThat(fingerprint(pairs.formatted("(10, 0), (11, 0), (11, 0), (NULL, NULL)")))
                .isNotEqualTo(truth);
    }

    @Test
    void aSumOfDoublesMayDifferInItsLastDigitsButNotByACent() throws SQLException {
        Fingerprint truth = fingerprint("SELECT 0.3::DOUBLE AS total");

        assertThat(fingerprint("SELECT 0.1::DOUBLE + 0.2::DOUBLE AS total")).isEqualTo(truth);
        assertThat(fingerprint("SELECT 0.31::DOUBLE AS total")).isNotEqualTo(truth);
    }

    @Test
    void aReplacementCannotBeToldByItsLength(@TempDir Path folder) throws IOException, SQLException {
        SqlReference reference = new SqlReference(folder);
        reference.makeTables(1, 1, Tables.PLAIN);

        assertThat(reference.folderOf(Clicks.ORIGINAL).toFile().listFiles())
                .isNotEmpty()
                .allSatisfy(original -> {
                    File replacement = reference
                            .folderOf(Clicks.SAME_LENGTH)
                            .resolve(original.getName())
                            .toFile();
                    assertThat(replacement).hasSize(original.length());
                });
    }

    private static Fingerprint fingerprint(String query) throws SQLException {
        try (Connection duckDb = Reference.connect();
                Statement statement = duckDb.createStatement()) {
            return Reference.fingerprint(statement, query);
        }
    }
}
