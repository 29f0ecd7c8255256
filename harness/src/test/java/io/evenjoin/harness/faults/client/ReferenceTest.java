package io.evenjoin.harness.faults.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.schedule.Query;
import io.evenjoin.harness.faults.schedule.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceTest {
    @TempDir
    private Path folder;

    @Test
    void tellsMultisetsOfWholeRowsApart() throws IOException, SQLException {
        Fingerprint truth = fingerprint("(1, 'a'), (1, 'a'), (2, NULL), (3, 'b')");

        assertThat(fingerprint("(3, 'b'), (1, 'a'), (2, NULL), (1, 'a')")).isEqualTo(truth);
        assertThat(fingerprint("(1, 'a'), (3, 'b'), (2, NULL), (3, 'b')"))
                .as("one dropped, one doubled")
                .isNotEqualTo(truth);
        assertThat(fingerprint("(1, 'a'), (1, 'a'), (2, 'b'), (3, NULL)"))
                .as("wrong partners")
                .isNotEqualTo(truth);
    }

    @Test
    void tellsApartWhatDuckDbsHashConfuses() throws IOException, SQLException {
        assertThat(fingerprint("('0000000000000002')")).isNotEqualTo(fingerprint("('0000000900000007')"));
        assertThat(fingerprint("('-0.0'::DOUBLE)")).isNotEqualTo(fingerprint("('0.0'::DOUBLE)"));
        assertThat(fingerprint("([]::INT[])")).isNotEqualTo(fingerprint("(NULL::INT[])"));
    }

    @Test
    void everyQueryHasAnAnswerOfItsOwn() throws IOException, SQLException {
        Reference reference = new Reference(folder, 1, 1, Tables.PLAIN);

        EnumSet<Query> fullByOtherMeans =
                EnumSet.of(Query.FULL_PACKED, Query.FULL_UNPROFILED, Query.FULL_FAR_TOO_LARGE, Query.FULL_SPILLING);

        assertThat(fullByOtherMeans.stream().map(reference::answer)).containsOnly(reference.answer(Query.FULL));
        assertThat(EnumSet.complementOf(fullByOtherMeans).stream().map(reference::answer))
                .doesNotHaveDuplicates()
                .allMatch(answer -> answer.rows() > 0);
    }

    private Fingerprint fingerprint(String rows) throws IOException, SQLException {
        Path result = Files.createTempDirectory(folder, "result");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (FROM (VALUES %s)) TO '%s/part.parquet'".formatted(rows, result));
        }
        return Reference.fingerprint(result);
    }
}
