package io.evenjoin.cli.join;

import io.evenjoin.cli.table.InputTable;
import io.evenjoin.cli.table.NamedValues;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.AsOfCondition;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that {@code join} and {@code explain} share. */
public final class JoinOptions {
    @Parameters(
            index = "0",
            paramLabel = "LEFT",
            description = "A file of Parquet, CSV, JSON or ORC, a folder of them, or iceberg:NAME[@SNAPSHOT].")
    private String left;

    @Parameters(index = "1", paramLabel = "RIGHT", description = "Likewise. Either folder may be partitioned.")
    private String right;

    @Option(names = "--on", paramLabel = "KEY[,KEY]", description = "The key columns, named alike in both tables.")
    private String on = "";

    @Option(names = "--left-on", paramLabel = "KEY[,KEY]", description = "The left keys, if their names differ.")
    private String leftOn = "";

    @Option(names = "--right-on", paramLabel = "KEY[,KEY]", description = "The right keys, in the same order.")
    private String rightOn = "";

    @Option(
            names = "--how",
            paramLabel = "KIND",
            description = "inner (the default), left, right, full (or outer), semi or anti.")
    private String how = "inner";

    @Option(
            names = "--asof",
            paramLabel = "COMPARISON",
            description =
                    "Gives a left row only its nearest partner, such as \"right.shown_at <= left.clicked_at\". Of equally"
                            + " near ones, it is the greatest by the right columns that the result reads, in the table's order.")
    private String asOf = "";

    @Option(
            names = "--where",
            paramLabel = "CONDITION",
            description = "The rest of the ON clause, in Spark SQL, such as \"left.a < right.b\".")
    private String where = "";

    @Option(
            names = "--left-filter",
            paramLabel = "CONDITION",
            description = "Joins only these rows of the left table, such as \"day >= DATE '2027-01-04'\".")
    private String leftFilter = "";

    @Option(names = "--right-filter", paramLabel = "CONDITION", description = "Likewise for the right table.")
    private String rightFilter = "";

    @Option(
            names = "--select",
            paramLabel = "COLUMNS",
            description =
                    "The result's columns, such as \"id, right.name, cost * 1.1 AS gross\". By default the left ones, then the right"
                            + " ones; a clashing right name gets _right.")
    private String select = "";

    /**
     * Gains the result that pandas gives; there is no gain to measure. It is off because SQL's nulls match nothing, and
     * many null keys would make one giant product. Turn it on if null is a key like any other. No journal entry covers
     * it; see docs/command-line.md.
     */
    @Option(names = "--nulls-equal", description = "Null keys match each other. By default they match nothing.")
    private boolean nullsEqual;

    @Option(
            names = "--never-match",
            paramLabel = "VALUE",
            description = "A placeholder in a key column, which like null matches nothing. May be repeated.")
    private List<String> neverMatch = new ArrayList<>();

    @Option(
            names = "--option",
            paramLabel = "KEY=VALUE",
            description =
                    "How both tables' files are read, such as format=csv, sep=; or \"schema=id STRING\". May be repeated.")
    private List<String> options = new ArrayList<>();

    @Option(names = "--left-option", paramLabel = "KEY=VALUE", description = "Likewise, for the left table only.")
    private List<String> leftOptions = new ArrayList<>();

    @Option(names = "--right-option", paramLabel = "KEY=VALUE", description = "Likewise, for the right table only.")
    private List<String> rightOptions = new ArrayList<>();

    InputTable.Source source(Side side) {
        return new InputTable.Source(
                side.of(left, right), NamedValues.readOptions(options, side.of(leftOptions, rightOptions)));
    }

    public JoinDefinition definition() {
        if (!on.isEmpty() && !(leftOn + rightOn).isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--on contradicts --left-on and --right-on.",
                    "Give either --on alone, or the other two.");
        }
        return new JoinDefinition(
                left,
                right,
                JoinKind.parse(how),
                ColumnNames.split(on.isEmpty() ? leftOn : on),
                ColumnNames.split(on.isEmpty() ? rightOn : on),
                unlessBlank(asOf).map(AsOfCondition::parse),
                unlessBlank(where),
                new Both<>(unlessBlank(leftFilter), unlessBlank(rightFilter)),
                ColumnNames.splitSelection(select),
                nullsEqual,
                List.copyOf(neverMatch));
    }

    private static Optional<String> unlessBlank(String condition) {
        return Optional.of(condition.strip()).filter(text -> !text.isEmpty());
    }
}
