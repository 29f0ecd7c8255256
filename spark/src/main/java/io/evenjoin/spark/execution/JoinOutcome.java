package io.evenjoin.spark.execution;

import io.evenjoin.core.report.JoinReport;
import java.util.List;

/** @param receipts those of the winning attempts, and no others */
public record JoinOutcome<R>(List<R> receipts, JoinReport report) {}
