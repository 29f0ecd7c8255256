/** An object store on this machine, for the benchmarks and the fault runs. */
package io.evenjoin.harness.s3;
