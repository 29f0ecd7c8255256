package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedColumnsTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(strings = {"csv", "json", "orc", "parquet"})
    void aFoldersNameReplacesNoOtherValue(String format) throws IOException {
        append(format, "day=5/site=a", "(1, 5, 'a'), (2, 5, 'a')");
        assertThat(rows(read(folder).select("k", "day", "site"))).isEqualTo("[1,5,a][2,5,a]");

        append(format, "day=6/site=a", "(3, 6, 'a'), (4, 5, 'a')");
        assertRefused(
                () -> rows(read(folder)), ErrorCode.UNREADABLE_COLUMN, "day=6.* other values in its column 'day'");
        assertRefused(() -> rows(read(folder).where("day = 5").select("k")), ErrorCode.UNREADABLE_COLUMN, "'day'");
        assertThat(rows(read(folder).select("k", "site"))).isEqualTo("[1,a][2,a][3,a][4,a]");
    }

    @Test
    void filesThatAreCheckedAtOnceDoNotMix() throws IOException {
        for (int day = 1; day <= 8; day++) {
            save("day=" + day + "/t.csv", "k,day\n" + ("1," + day + "\n").repeat(50_000));
        }

        assertThat(read(folder).schema().fields()).noneMatch(UnreadableColumns::isOne);
    }

    private void append(String format, String partition, String rows) {
        spark.sql("SELECT *, '' note FROM VALUES " + rows + " t(k, day, site)")
                .coalesce(1)
                .write()
                .format(format)
                .option("header", true)
                .save(folder.resolve(partition).toString());
    }
}
