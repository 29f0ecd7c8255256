/**
 * What the engine is tested against: generated workloads, and a join by DuckDB. It shares no join code with the engine,
 * and does not depend on the operator. Start at {@code verify.Verifier} or {@code generate.Workload}.
 */
package io.evenjoin.reference;
