/**
 * Compares a result with DuckDB's join of its inputs. Start at {@code Verifier}; {@code Fingerprint} explains why no
 * pair has to be enumerated.
 *
 * <pre>
 *   inputs --> ReferenceJoin --> GroupJoin --> expected fingerprint --+
 *                                                                     +--> equal?
 *   result --> ResultScan, ProductScan ------> actual fingerprint ----+
 * </pre>
 */
package io.evenjoin.reference.verify;
