package io.evenjoin.spark.write

import java.time.{Instant, LocalDate, LocalDateTime, ZoneOffset}
import java.util.Locale
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.{DateType, Metadata, MetadataBuilder, StringType, TimestampNTZType, TimestampType}
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * Gives an analysed query the time that its session names, if it names one, so that all lines of a batch agree. Spark
 * would read the clock for each.
 */
object FixedTime extends Rule[LogicalPlan] {

  /** The setting that holds the time, as an ISO 8601 instant. */
  val Key = "evenjoin.now"

  private val DaysAhead = Map("yesterday" -> -1L, "today" -> 0L, "tomorrow" -> 1L)

  private val Kinds = Set("DATE", "TIMESTAMP", "TIMESTAMP_LTZ", "TIMESTAMP_NTZ")

  private val ClocksWithoutParentheses = Set("CURRENT_DATE", "CURRENT_TIMESTAMP")

  /** A token after which a word is an alias: `AS`, or the last one of a constant. */
  private val BeforeAlias =
    """(?s)AS|TRUE|FALSE|NULL|END|CURRENT_\w+|(YEAR|MONTH|WEEK|DAY|HOUR|MINUTE|\w*SECOND)S?|\.?\d.*|.*['")\]]"""

  /** Stands for a parenthesis in which calls are replaced. Elsewhere that would rename a column. */
  private val Early = "early"

  /** The key of a column's metadata from which the analyzer takes its default. */
  private val Default = "CURRENT_DEFAULT"

  private def named: Option[Instant] = Option(conf.getConfString(Key, null)).map(Instant.parse)

  /**
   * Does the same for what leaves no trace in an analysed plan: the literals that the parser evaluates, and the arguments of
   * `IDENTIFIER` and `range` and the values of a `PIVOT`, which the analyzer does.
   */
  def inLiterals(sql: String): String = inText(sql, within = Nil)

  /** Likewise for a column's default. */
  def inDefault(column: Metadata): Metadata =
    if (!column.contains(Default)) column
    else new MetadataBuilder().withMetadata(column).putString(Default, inText(column.getString(Default), within = List(Early))).build()

  /** @param within the open parentheses, innermost first */
  private def inText(sql: String, within: List[String]): String = named.fold(sql) { now =>
    val local = LocalDateTime.ofInstant(now, DateTimeUtils.getZoneId(conf.sessionLocalTimeZone))
    val clocks = Map(
      "CURDATE" -> s"DATE '${local.toLocalDate}'",
      "CURRENT_DATE" -> s"DATE '${local.toLocalDate}'",
      "LOCALTIMESTAMP" -> s"TIMESTAMP_NTZ '$local'",
      "UNIX_TIMESTAMP" -> s"${now.getEpochSecond}L",
      "NOW" -> s"TIMESTAMP_LTZ '$now'",
      "CURRENT_TIMESTAMP" -> s"TIMESTAMP_LTZ '$now'")
    def literal(kind: String, word: String) = {
      // Once a year, a local time stands for two instants.
      val isInstant = kind.equalsIgnoreCase("timestamp_ltz") || (kind.equalsIgnoreCase("timestamp") && conf.timestampType == TimestampType)
      s"'${DaysAhead.get(word).map(days => local.toLocalDate.plusDays(days)).getOrElse(if (isInstant) now else local)}'"
    }
    val tokens = SqlToken.of(sql).asScala.toIndexedSeq
    val texts = tokens.map(_.text).toArray
    val shown = tokens.indices.filterNot(tokens(_).isHidden)
    def word(at: Int) = shown.lift(at).fold("")(tokens(_).word)
    var open = within
    for (at <- shown.indices) word(at) match {
      case "(" => open = opened(word(at - 1), open)
      case ")" => open = open.drop(1)
      case kind if Kinds(kind) =>
        for (next <- shown.lift(at + 1); value <- stringIn(texts(next)).flatMap(wordIn)) texts(next) = literal(kind, value)
      case clock if clocks.contains(clock) && open.contains(Early) && word(at - 1) != "." =>
        val isCalled = word(at + 1) == "(" && word(at + 2) == ")"
        if (isCalled) Seq(at + 1, at + 2).foreach(parenthesis => texts(shown(parenthesis)) = "")
        if (isCalled || (ClocksWithoutParentheses(clock) && !word(at - 1).matches(BeforeAlias))) texts(shown(at)) = clocks(clock)
      case _ =>
    }
    texts.mkString
  }

  /** @param keyword the token before the new parenthesis */
  private def opened(keyword: String, open: List[String]): List[String] = keyword.toLowerCase(Locale.ROOT) match {
    case "identifier" | "range" => Early :: open
    case "in" if open.headOption.contains("pivot") => Early :: open
    case other => other :: open
  }

  /** The text between the quotes, unless they hold a name, as they may in `SELECT date "today"`. */
  private def stringIn(quoted: String): Option[String] =
    if (quoted.length < 2 || !"'\"".contains(quoted.last) || (quoted.startsWith("\"") && conf.doubleQuotedIdentifiers)) None
    else Some(quoted.dropWhile(_.isLetter).drop(1).dropRight(1))

  /** The word by which the text depends on the clock. Spark ignores a time zone after it. */
  private def wordIn(text: String): Option[String] =
    Some(text.trim.takeWhile(_.isLetter).toLowerCase(Locale.ROOT))
      .filter(word => (word == "now" || DaysAhead.contains(word)) && DateTimeUtils.convertSpecialDate(text, ZoneOffset.UTC).nonEmpty)

  override def apply(plan: LogicalPlan): LogicalPlan = named.fold(plan) { now =>
    plan.transformDownWithSubqueries { case node =>
      // Upwards, since a word may be computed from the time.
      node.transformExpressionsUp {
        case _: CurrentTimestampLike => Literal(now)
        case date: CurrentDate => Literal(LocalDate.ofInstant(now, date.zoneId))
        case time: LocalTimestamp => Literal(LocalDateTime.ofInstant(now, time.zoneId))
        case cast: Cast => ofWord(cast, now).getOrElse(cast)
        case call: RuntimeReplaceable if call.isInstanceOf[ParseToTimestamp] || call.isInstanceOf[ParseToDate] =>
          Some(call.replacement).collect { case cast: Cast => ofWord(cast, now) }.flatten.getOrElse(call)
        // By name, since not every line of Spark has it. Its child is the number of digits.
        case time if time.nodeName == "CurrentTime" =>
          val text = LocalDateTime.ofInstant(now, DateTimeUtils.getZoneId(conf.sessionLocalTimeZone)).toLocalTime.toString
          Cast(Literal(text), time.dataType, Some(conf.sessionLocalTimeZone))
      }
    }
  }

  /** A function such as `nvl` can be evaluated only in the form that the optimizer gives it. */
  private def expanded(expression: Expression): Expression = expression match {
    case call: RuntimeReplaceable => expanded(call.replacement)
    case other => other.mapChildren(expanded)
  }

  /** Spark reads a few words as times. */
  private def ofWord(cast: Cast, now: Instant): Option[Expression] = cast.child match {
    case text if text.dataType.isInstanceOf[StringType] && Seq(DateType, TimestampType, TimestampNTZType).contains(cast.dataType) =>
      Try(Some(expanded(text)).filter(_.foldable).get.eval().toString).toOption.flatMap(wordIn).map { word =>
        val day = DaysAhead.get(word).map(days => Literal(LocalDate.ofInstant(now, cast.zoneId).plusDays(days)))
        Cast(day.getOrElse(Literal(now)), cast.dataType, cast.timeZoneId)
      }
    case _ => None
  }
}
