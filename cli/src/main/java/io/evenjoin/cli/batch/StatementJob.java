package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.session.Session;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.sql.JoinStatement;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.util.Optional;
import org.apache.spark.sql.AnalysisException;

/** Makes a job of an SQL statement in a batch. */
final class StatementJob {
    private StatementJob() {}

    /** Empty for a statement that only defines a view. */
    static Optional<JoinJob> prepare(String text, Session session) throws IOException {
        Optional<JoinStatement> statement;
        try {
            statement = JoinStatement.of(session.spark(), text);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (failure instanceof AnalysisException) {
                throw new EvenJoinException(
                        ErrorCode.BAD_QUERY, JobFailures.gist(failure), "Correct the statement.", failure);
            }
            throw failure;
        }
        return statement.isEmpty() ? Optional.empty() : Optional.of(jobOf(statement.get(), session));
    }

    private static JoinJob jobOf(JoinStatement statement, Session session) throws IOException {
        WriteRequest request = new WriteRequest(
                TableFiles.qualified(session.hadoop(), statement.folder()).toString(),
                /* overwrite= */ true,
                statement.tables().left(),
                statement.tables().right(),
                statement.options());
        JoinJob.Source source = new JoinJob.Source(
                session.spark(),
                statement.inputs(),
                statement.inputBytes(),
                statement::planned,
                () -> CommittedJoin.folder(session.spark(), request),
                progress -> {});
        // A view keeps its listing, and may have been replaced since. So only a new batch can start over on changed
        // files.
        return new JoinJob(source, request, session.monitor(), () -> {
            throw new EvenJoinException(
                    ErrorCode.INPUT_CHANGED,
                    "A file that the statement reads was touched after it was listed.",
                    "Run the batch again once nothing writes to its input.");
        });
    }
}
