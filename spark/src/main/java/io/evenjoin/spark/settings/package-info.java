/**
 * The settings {@code spark.evenjoin.*}, each declared once in {@code Setting}. A test generates docs/settings.md from
 * them.
 */
package io.evenjoin.spark.settings;
