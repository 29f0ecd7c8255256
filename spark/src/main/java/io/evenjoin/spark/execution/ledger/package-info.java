/**
 * Which attempts' files count, what work each holds, and the record from which a later run resumes.
 */
package io.evenjoin.spark.execution.ledger;
