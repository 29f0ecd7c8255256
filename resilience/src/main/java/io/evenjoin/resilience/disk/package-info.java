/** Finds out whether a machine's own disks are broken or hang. */
package io.evenjoin.resilience.disk;
