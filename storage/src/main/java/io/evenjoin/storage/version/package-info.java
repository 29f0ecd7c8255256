/**
 * Detects input files that change during a job, so that a result is computed from one version of its inputs. Start at
 * {@link io.evenjoin.storage.version.FileVersions}.
 */
package io.evenjoin.storage.version;
