/**
 * CSV and JSON inputs. Spark's readers accept much that is malformed, and its inference changes values such as 007. So
 * a strict parser first reads all files on the driver, checks them and chooses the types. Start at {@link CsvSurvey}.
 */
package io.evenjoin.cli.text;
