/**
 * Which worker may run a task. Nothing here reads a clock or asks a scheduler by itself.
 *
 * <pre>
 *   who the workers are     Census --> WorkerHistory, Places --> WorkerPool
 *   how much each may take  Shares --> LoadCap
 *   who takes a task        StagePlacement, and Locality for where it would best run
 *   who takes a unit        StageClaims, and UnitLedger for whose files count
 *   how a wait ends         StallTimer --> StallPolicy, by the job's Patience
 * </pre>
 */
package io.evenjoin.core.placement;
