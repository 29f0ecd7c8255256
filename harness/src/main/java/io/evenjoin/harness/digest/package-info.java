/** The hash by which benchmarks and fault runs compare rows. */
package io.evenjoin.harness.digest;
