package io.evenjoin.spark.script;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;

/** Checks and reads the CSV and JSON tables of a batch's statements. */
public interface TextReader {
    /** The options for Spark's own reader. If it prunes a CSV's columns, it does not count a row's fields. */
    Map<String, String> SPARKS_CHECKS = Map.of("mode", "FAILFAST", "columnPruning", "false");

    /**
     * Throws unless every record of the files is exactly a row of the table.
     *
     * @param used the columns that the statement reads
     * @param isDeclared false if Spark has inferred the table's columns
     * @return the table as it is to be read, whose columns have the marks that {@link #requireSoundUseIn} needs. It is
     *     empty if the survey cannot follow the table's options.
     */
    Optional<HadoopFsRelation> survey(
            HadoopFsRelation table, List<FileStatus> files, Set<String> used, boolean isDeclared);

    /** Throws if an analysed query orders marked text, or leaves its conversion to Spark. */
    void requireSoundUseIn(LogicalPlan query);
}
