package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode, FalseLiteral}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.types.{DataType, LongType, ObjectType}

/**
 * A [[BinnedSum]] with one more term. Each field of an aggregate's buffer reads it, and Spark evaluates it once for all of them.
 *
 * @param children the `width` fields of a state, and then either those of another, or the term's factors. A null factor adds nothing.
 */
private[plan] final case class AddToBins(width: Int, children: Seq[Expression]) extends Expression {
  override def dataType: DataType = ObjectType(classOf[BinnedSum])

  override def nullable: Boolean = false

  private def merges: Boolean = children.last.dataType == LongType

  override def eval(row: InternalRow): Any = {
    val sum = new BinnedSum(width)
    val (state, term) = children.map(_.eval(row)).splitAt(width)
    state.map(_.asInstanceOf[Long]).copyToArray(sum.state): Unit
    if (!term.contains(null)) {
      if (merges) term.map(_.asInstanceOf[Long]).copyToArray(sum.term): Unit
      else {
        sum.setTerm(term.head.asInstanceOf[Double])
        term.tail.foreach(factor => sum.multiplyTerm(factor.asInstanceOf[Double]))
      }
      sum.addTerm()
    }
    sum
  }

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val className = classOf[BinnedSum].getName
    val sum = context.addMutableState(className, "binnedSum", name => s"$name = new $className($width);")
    val arguments = children.map(_.genCode(context))
    val (state, term) = arguments.splitAt(width)
    def load(array: String, fields: Seq[ExprCode]) = fields.zipWithIndex.map { case (field, i) => s"$sum.$array[$i] = ${field.value};" }
    val setTerm =
      if (merges) load("term", term)
      else s"$sum.setTerm(${term.head.value});" +: term.tail.map(factor => s"$sum.multiplyTerm(${factor.value});")
    result.copy(isNull = FalseLiteral, code = code"""
      ${arguments.map(_.code).mkString("\n")}
      ${load("state", state).mkString("\n")}
      if (!(${term.map(_.isNull).mkString(" || ")})) {
        ${setTerm.mkString("\n")}
        $sum.addTerm();
      }
      $className ${result.value} = $sum;""")
  }

  override protected def withNewChildrenInternal(newChildren: IndexedSeq[Expression]): AddToBins = copy(children = newChildren)
}
