package io.evenjoin.cli.table;

import static io.evenjoin.core.error.ErrorCode.MALFORMED_INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every line of a CSV is a row, a header or blank, or an error names it. */
class CsvLinesTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(strings = {"\t", "|", ",", ";"})
    void asksWhetherStrayQuotesJoinRows(String separator) throws IOException {
        Path file = save("t.tsv", "k,v,n\n1,\"best tv,5\n2,shoes,6\n3,27\",7\n".replace(",", separator));

        assertRefused(() -> read(file), MALFORMED_INPUT, "Line 2 of .* line 4.*quote=");
        assertThat(rows(read(file, "quote="))).isEqualTo("[1,\"best tv,5][2,shoes,6][3,27\",7]");
        assertThat(rows(read(file, "quote=").select("n"))).isEqualTo("[5][6][7]");
        assertThat(rows(read(file, "quote=", "trim=true").select("v"))).isEqualTo("[\"best tv][27\"][shoes]");
        assertThat(rows(read(file, "quote=\"").select("k", "n"))).isEqualTo("[1,7]");
    }

    @Test
    void oneFieldThatNeedsItsQuotesSettlesThemInACsv() throws IOException {
        assertThat(rows(read(save("t.csv", "k,v\n1,\"a\nb,c\"\n2,\"d,e\"\n")))).isEqualTo("[1,a\nb,c][2,d,e]");
    }

    @Test
    void readsASpreadsheetsCellOfSeveralLinesInATsv() throws IOException {
        assertThat(rows(read(save("t.tsv", "k\tv\n1\t\"a\nb\"\n")))).isEqualTo("[1,a\nb]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFid,cost\r\na,9\r\n\uFEFFid,cost\r\nb,100\r\n",
                "\uFEFF\"id\",cost\na,9\n\uFEFF\"id\",cost\n",
                "id,cost\na,9\n\uFEFFcost,id\n",
                "id,cost\na,9\nID,Cost \n",
                "id,cost\na,9\ncost,id\n100,b\n",
                "id\na\nid\nb\n"
            })
    void refusesTheHeaderOfASecondFile(String text) {
        assertRefused(() -> read(save("t.csv", text)), MALFORMED_INPUT, "Line 3 of .*give their folder");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF1;a\n2;b\n\uFEFF3;c\n", "sep=;\n1;a\nsep=;\n2;b\n"})
    void refusesTheStartOfASecondFileWithoutHeaders(String text) {
        assertRefused(() -> read(save("t.csv", text), "header=false"), MALFORMED_INPUT, "Line 3 of .*their folder");
    }

    @Test
    void aValueMayEqualItsColumnsNameIfTheHeaderIsSkipped() throws IOException {
        assertThat(rows(read(save("t.csv", "word\na\nword\n"), "header=false", "skipRows=1", "schema=word STRING")))
                .isEqualTo("[a][word]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.csv", "2.csv"})
    void takesNoFilesSeparatorLineForAnothers(String hinted) throws IOException {
        save(hinted, "sep=;\n1;a\n");
        save("1.csv", "2;b\n3;c\n");

        assertRefused(() -> read(folder, "header=false"), MALFORMED_INPUT, hinted + " begins with .*sep=.*1.csv");

        save("1.csv", "sep=;\n2;b\n3;c\n");
        save("3.csv", "\n");
        assertThat(rows(read(folder, "header=false"))).isEqualTo("[1,a][2,b][3,c]");
    }

    @Test
    void takesNoFilesSeparatorForAnothers() throws IOException {
        save("0.csv", "a,1.5\n");
        save("1.csv", "b;2,5\n");

        assertRefused(() -> read(folder, "header=false"), MALFORMED_INPUT, "1.csv .*separator");
    }

    @Test
    void takesAnySeparatorThatTheFirstLineDeclares() throws IOException {
        assertThat(rows(read(save("t.csv", "sep=^\nk^v\n1^a\n")))).isEqualTo("[1,a]");
    }

    @Test
    void aQuotedEmptyLineIsARowOfOneField() throws IOException {
        assertRefused(() -> read(save("t.csv", "k,v,w\n1,a,b\n\"\"\n")), MALFORMED_INPUT, "Line 3 .* has 1 fields");
        assertThat(rows(read(save("t.csv", "k\n\"\"\na\n\"\"\n"), "trim=true"))).isEqualTo("[][][a]");
        assertThat(rows(read(save("t.csv", " \n\"\"\na\n"), "header=false"))).isEqualTo("[ ][][a]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\" \"", "\u3000", " "})
    void aLineOfBlanksAddsNoRow(String line) throws IOException {
        assertThat(rows(read(save("t.csv", "k,v,w\na,b,c\n" + line + "\nd,e,f\n"))
                        .select("k", "v")))
                .isEqualTo("[a,b][d,e]");
    }
}
