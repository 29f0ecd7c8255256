package io.evenjoin.cli;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMember;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.annotation.Private;
import org.json4s.scalap.scalasig.ClassSymbol;
import org.json4s.scalap.scalasig.MethodType;
import org.json4s.scalap.scalasig.PolyType;
import org.json4s.scalap.scalasig.ScalaSig;
import org.json4s.scalap.scalasig.ScalaSigParser;
import org.json4s.scalap.scalasig.Symbol;
import org.json4s.scalap.scalasig.SymbolInfoSymbol;
import org.json4s.scalap.scalasig.Type;
import org.json4s.scalap.scalasig.TypeRefType;
import scala.Option;

/**
 * Finds the uses of Spark's private API in our bytecode. Scala compiles {@code private[spark]} and {@code protected} to
 * public, so javac accepts them. The real visibility is in the Scala signature that each top-level class file carries.
 */
final class SparkVisibility {
    /** Private by their modifier, but SparkSession hands them to every extension as unstable API. */
    private static final Set<String> PLANNER_STATE = Set.of("SessionState", "SharedState");

    private final Map<Class<?>, List<SymbolInfoSymbol>> signatures = new HashMap<>();

    /** The private classes and members of Spark that a class uses. */
    Set<String> privateApiUsedBy(JavaClass user) {
        Set<String> used = new TreeSet<>();
        user.getDirectDependenciesFromSelf().stream()
                .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                .filter(type -> isSparks(type) && isPrivate(type.reflect()))
                .forEach(type -> used.add(type.getName()));
        for (JavaAccess<?> access : user.getAccessesFromSelf()) {
            access.getTarget()
                    .resolveMember()
                    .filter(member -> isSparks(member.getOwner()) && isHiddenFrom(user, member))
                    .ifPresent(member -> used.add(member.getOwner().getName() + "." + member.getName()));
        }
        return used;
    }

    /** Delta's classes lie in Spark's packages too. */
    private static boolean isSparks(JavaClass type) {
        return type.getPackageName().matches("org\\.apache\\.spark(?!\\.sql\\.delta\\b).*")
                && !PLANNER_STATE.contains(type.getSimpleName());
    }

    /** The class file of a Scala object has a name that ends in a dollar sign. */
    private boolean isPrivate(Class<?> type) {
        return type.isAnnotationPresent(Private.class)
                || symbolsAt(type, "")
                        .filter(symbol -> symbol instanceof ClassSymbol
                                && symbol.isModule() == type.getName().endsWith("$"))
                        .anyMatch(SparkVisibility::isOrLiesInPrivate);
    }

    /** Java sees the members of a Scala object as static members of a class, which may be public where the object is not. */
    private boolean isHiddenFrom(JavaClass user, JavaMember member) {
        List<JavaClass> arguments = member instanceof JavaCodeUnit code ? code.getRawParameterTypes() : List.of();
        // Scala copies the methods of a trait into each class that has it, but declares them only in the trait.
        return Stream.concat(Stream.of(member.getOwner()), member.getOwner().getAllRawInterfaces().stream())
                .filter(SparkVisibility::isSparks)
                .flatMap(type -> symbolsAt(type.reflect(), "." + member.getName()))
                .filter(symbol ->
                        symbol.isMethod() && parameters(symbol.infoType()).size() == arguments.size())
                .max(Comparator.comparingLong(overload -> agreement(overload, arguments)))
                .filter(method -> !(method.isProtected() && isWithinSubclass(user, member.getOwner())))
                .filter(method ->
                        isRestricted(method) || (method.parent().get().isModule() && isOrLiesInPrivate(method)))
                .isPresent();
    }

    /** How many parameters have the same simple type name in Scala and in the bytecode. */
    private static long agreement(SymbolInfoSymbol method, List<JavaClass> erased) {
        List<String> declared = parameters(method.infoType());
        return IntStream.range(0, erased.size())
                .filter(i -> declared.get(i).equalsIgnoreCase(erased.get(i).getSimpleName()))
                .count();
    }

    private static boolean isOrLiesInPrivate(Symbol symbol) {
        return symbol instanceof SymbolInfoSymbol declared
                && (isRestricted(declared)
                        || isOrLiesInPrivate(declared.parent().get()));
    }

    private static boolean isRestricted(SymbolInfoSymbol symbol) {
        return symbol.isPrivate()
                || symbol.isProtected()
                || symbol.symbolInfo().privateWithin().isDefined();
    }

    private static boolean isWithinSubclass(JavaClass user, JavaClass owner) {
        return user.isAssignableTo(owner.getName())
                || user.getEnclosingClass()
                        .filter(outer -> isWithinSubclass(outer, owner))
                        .isPresent();
    }

    /** The simple names of the types in all of a method's parameter lists. */
    private static List<String> parameters(Type type) {
        if (type instanceof PolyType generic) {
            return parameters(generic.typeRef());
        }
        if (!(type instanceof MethodType method)) {
            return List.of();
        }
        Stream<String> first = asJava(method.paramSymbols()).stream()
                .map(parameter -> ((SymbolInfoSymbol) parameter).infoType() instanceof TypeRefType named
                        ? named.symbol().name()
                        : "");
        return Stream.concat(first, parameters(method.resultType()).stream()).toList();
    }

    /** What Scala declares under the name of a class, followed by a suffix. Nothing, if the class is written in Java. */
    private Stream<SymbolInfoSymbol> symbolsAt(Class<?> type, String suffix) {
        String path = type.getName().replaceAll("\\$$", "").replace('$', '.') + suffix;
        return signatures.computeIfAbsent(type, SparkVisibility::readSignature).stream()
                .filter(symbol -> symbol.path().equals(path));
    }

    private static List<SymbolInfoSymbol> readSignature(Class<?> type) {
        try {
            String topLevel = type.getName().replaceAll("\\$.*", "");
            Option<ScalaSig> signature = ScalaSigParser.parse(Class.forName(topLevel, false, type.getClassLoader()));
            return signature.isEmpty()
                    ? List.of()
                    : asJava(signature.get().symbols()).stream()
                            .filter(SymbolInfoSymbol.class::isInstance)
                            .map(SymbolInfoSymbol.class::cast)
                            .toList();
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("No class file holds the signature of " + type, e);
        }
    }
}
