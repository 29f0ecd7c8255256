/** Benchmarks of whole processes against other engines, with every answer checked. Start at {@code Benchmark}. */
package io.evenjoin.harness.bench;
