package io.evenjoin.cluster.layout;

import static org.apache.xbean.asm9.Opcodes.ACC_FINAL;
import static org.apache.xbean.asm9.Opcodes.ACC_PRIVATE;
import static org.apache.xbean.asm9.Opcodes.ACC_PUBLIC;
import static org.apache.xbean.asm9.Opcodes.ACC_STATIC;
import static org.apache.xbean.asm9.Opcodes.ACC_SUPER;
import static org.apache.xbean.asm9.Opcodes.ACC_SYNTHETIC;
import static org.apache.xbean.asm9.Opcodes.H_INVOKESTATIC;
import static org.apache.xbean.asm9.Opcodes.INVOKESTATIC;
import static org.apache.xbean.asm9.Opcodes.V17;

import java.io.Serializable;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.SerializedLambda;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.xbean.asm9.ClassWriter;
import org.apache.xbean.asm9.Handle;
import org.apache.xbean.asm9.Type;
import org.apache.xbean.asm9.commons.GeneratorAdapter;
import org.apache.xbean.asm9.commons.Method;

/**
 * The class that the JVM would make for one of Scala's lambdas. It has the same serialised form, so a process that has
 * the class and one that lacks it can send each other the lambda.
 *
 * @param factory takes the captured values, and returns the lambda's interface
 * @param method the interface's method
 * @param body the static method that takes the captured values and then the arguments
 * @param instantiated the types with which {@code method} is used here
 * @param bridges more descriptors of {@code method}
 */
record LambdaClass(String name, Type factory, Method method, Handle body, Type instantiated, List<Type> bridges) {
    /** The static method that takes the place of the instruction {@code invokedynamic}. */
    static final String FACTORY = "create";

    private static final String INSTANCE = "INSTANCE";
    private static final Type OBJECT = Type.getType(Object.class);
    private static final Type SERIALIZED = Type.getType(SerializedLambda.class);
    private static final Method NEW_SERIALIZED =
            Method.getMethod(SerializedLambda.class.getConstructors()[0]);

    /** Empty unless the call site makes a serialisable lambda from a static method of its own class, with only casts. */
    static Optional<LambdaClass> of(String name, String owner, Method site, Handle bootstrap, List<Object> arguments) {
        if (!bootstrap.getOwner().equals(Type.getInternalName(LambdaMetafactory.class))
                || !bootstrap.getName().equals("altMetafactory")
                || ((Integer) arguments.get(3) & ~LambdaMetafactory.FLAG_BRIDGES)
                        != LambdaMetafactory.FLAG_SERIALIZABLE) {
            return Optional.empty();
        }
        return Optional.of(new LambdaClass(
                        name,
                        Type.getMethodType(site.getDescriptor()),
                        new Method(site.getName(), ((Type) arguments.get(0)).getDescriptor()),
                        (Handle) arguments.get(1),
                        (Type) arguments.get(2),
                        arguments.stream().skip(5).map(Type.class::cast).toList()))
                .filter(lambda -> lambda.body.getTag() == H_INVOKESTATIC
                        && lambda.body.getOwner().equals(owner)
                        && lambda.descriptors().allMatch(lambda::needsOnlyCasts));
    }

    byte[] bytes() {
        ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        String[] interfaces = Stream.of(factory.getReturnType(), Type.getType(Serializable.class))
                .map(Type::getInternalName)
                .toArray(String[]::new);
        // Spark's cleaner of closures knows a lambda by its synthetic class.
        type.visit(V17, ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC, name, null, OBJECT.getInternalName(), interfaces);
        addConstructor(type);
        if (captured().length == 0) {
            addSharedFactory(type);
        } else {
            GeneratorAdapter code = begin(type, ACC_STATIC, new Method(FACTORY, factory.getDescriptor()));
            construct(code);
            end(code);
        }
        descriptors().forEach(descriptor -> addMethod(type, descriptor));
        addWriteReplace(type);
        return type.toByteArray();
    }

    private Stream<Type> descriptors() {
        return Stream.concat(Stream.of(Type.getMethodType(method.getDescriptor())), bridges.stream())
                .distinct();
    }

    private boolean needsOnlyCasts(Type descriptor) {
        List<Type> given = Stream.concat(Stream.of(captured()), Stream.of(instantiated.getArgumentTypes()))
                .toList();
        Type[] arguments = descriptor.getArgumentTypes();
        return given.equals(List.of(Type.getArgumentTypes(body.getDesc())))
                && isCast(Type.getReturnType(body.getDesc()), descriptor.getReturnType())
                && IntStream.range(0, arguments.length)
                        .allMatch(i -> isCast(arguments[i], given.get(captured().length + i)));
    }

    private static boolean isCast(Type from, Type to) {
        return from.equals(to) || (from.getSort() >= Type.ARRAY && to.getSort() >= Type.ARRAY);
    }

    private void addConstructor(ClassWriter type) {
        GeneratorAdapter code = begin(type, ACC_PRIVATE, constructor());
        code.loadThis();
        code.invokeConstructor(OBJECT, new Method("<init>", "()V"));
        for (int i = 0; i < captured().length; i++) {
            type.visitField(ACC_PRIVATE | ACC_FINAL, field(i), captured()[i].getDescriptor(), null, null);
            code.loadThis();
            code.loadArg(i);
            code.putField(self(), field(i), captured()[i]);
        }
        end(code);
    }

    /** A lambda that captures nothing is always the same object. */
    private void addSharedFactory(ClassWriter type) {
        type.visitField(ACC_PRIVATE | ACC_STATIC | ACC_FINAL, INSTANCE, self().getDescriptor(), null, null);
        GeneratorAdapter initializer = begin(type, ACC_STATIC, new Method("<clinit>", "()V"));
        construct(initializer);
        initializer.putStatic(self(), INSTANCE, self());
        end(initializer);
        GeneratorAdapter code = begin(type, ACC_STATIC, new Method(FACTORY, factory.getDescriptor()));
        code.getStatic(self(), INSTANCE, self());
        end(code);
    }

    private void addMethod(ClassWriter type, Type descriptor) {
        GeneratorAdapter code = begin(type, ACC_PUBLIC, new Method(method.getName(), descriptor.getDescriptor()));
        IntStream.range(0, captured().length).forEach(i -> loadCaptured(code, i));
        Type[] arguments = descriptor.getArgumentTypes();
        for (int i = 0; i < arguments.length; i++) {
            code.loadArg(i);
            cast(code, arguments[i], instantiated.getArgumentTypes()[i]);
        }
        code.visitMethodInsn(INVOKESTATIC, body.getOwner(), body.getName(), body.getDesc(), body.isInterface());
        cast(code, Type.getReturnType(body.getDesc()), descriptor.getReturnType());
        end(code);
    }

    private void addWriteReplace(ClassWriter type) {
        GeneratorAdapter code = begin(type, ACC_PRIVATE | ACC_FINAL, new Method("writeReplace", OBJECT, new Type[0]));
        code.newInstance(SERIALIZED);
        code.dup();
        code.push(Type.getObjectType(body.getOwner()));
        code.push(factory.getReturnType().getInternalName());
        code.push(method.getName());
        code.push(method.getDescriptor());
        code.push(body.getTag());
        code.push(body.getOwner());
        code.push(body.getName());
        code.push(body.getDesc());
        code.push(instantiated.getDescriptor());
        code.push(captured().length);
        code.newArray(OBJECT);
        for (int i = 0; i < captured().length; i++) {
            code.dup();
            code.push(i);
            loadCaptured(code, i);
            code.valueOf(captured()[i]);
            code.arrayStore(OBJECT);
        }
        code.invokeConstructor(SERIALIZED, NEW_SERIALIZED);
        end(code);
    }

    private void construct(GeneratorAdapter code) {
        code.newInstance(self());
        code.dup();
        code.loadArgs();
        code.invokeConstructor(self(), constructor());
    }

    private void loadCaptured(GeneratorAdapter code, int index) {
        code.loadThis();
        code.getField(self(), field(index), captured()[index]);
    }

    private static void cast(GeneratorAdapter code, Type from, Type to) {
        if (!from.equals(to)) {
            code.checkCast(to);
        }
    }

    private static GeneratorAdapter begin(ClassWriter type, int access, Method method) {
        return new GeneratorAdapter(access, method, null, null, type);
    }

    private static void end(GeneratorAdapter code) {
        code.returnValue();
        code.endMethod();
    }

    private static String field(int index) {
        return "arg$" + (index + 1);
    }

    private Method constructor() {
        return new Method("<init>", Type.VOID_TYPE, captured());
    }

    private Type[] captured() {
        return factory.getArgumentTypes();
    }

    private Type self() {
        return Type.getObjectType(name);
    }
}
