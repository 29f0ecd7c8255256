package io.evenjoin.spark.execution;

import io.evenjoin.core.report.JoinReport;
import java.util.List;

/**
 * What a join into sinks returns.
 *
 * @param taskResults what the sinks of the winning attempts returned, and no others
 */
public record JoinOutcome<R>(List<R> taskResults, JoinReport report) {}
