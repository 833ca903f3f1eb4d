package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Byte;
import static java.lang.constant.ConstantDescs.CD_Character;
import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Float;
import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_Number;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Short;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_char;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_short;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/** The casts, boxing and widening that lie between an interface's method and the one that a lambda calls. */
final class Conversions {
    private static final ImmutableBiMap<ClassDesc, ClassDesc> BOXES = ImmutableBiMap.of(
            CD_int,
            CD_Integer,
            CD_long,
            CD_Long,
            CD_boolean,
            CD_Boolean,
            CD_double,
            CD_Double,
            CD_float,
            CD_Float,
            CD_char,
            CD_Character,
            CD_byte,
            CD_Byte,
            CD_short,
            CD_Short);

    private Conversions() {}

    static ClassDesc boxOf(ClassDesc primitive) {
        return requireNonNull(BOXES.get(primitive));
    }

    /** Converts the value on top of the stack. */
    static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
        if (from.equals(to)) {
            return;
        }
        if (from.isPrimitive() && to.isPrimitive()) {
            code.conversion(TypeKind.from(from).asLoadable(), TypeKind.from(to).asLoadable());
        } else if (from.isPrimitive()) {
            ClassDesc plain = BOXES.inverse().getOrDefault(to, from);
            convert(code, from, requireNonNull(plain));
            code.invokestatic(boxOf(plain), "valueOf", MethodTypeDesc.of(boxOf(plain), plain));
        } else if (to.isPrimitive()) {
            unbox(code, from, to);
        } else if (!to.equals(CD_Object)) {
            code.checkcast(to);
        }
    }

    private static void unbox(CodeBuilder code, ClassDesc from, ClassDesc to) {
        ClassDesc plain = requireNonNull(BOXES.inverse().getOrDefault(from, to));
        // A generic method may give an Integer where a long is wanted.
        boolean isNumber = !plain.equals(CD_boolean) && !plain.equals(CD_char);
        ClassDesc box = isNumber && !BOXES.containsValue(from) ? CD_Number : boxOf(plain);
        code.checkcast(box).invokevirtual(box, plain.displayName() + "Value", MethodTypeDesc.of(plain));
        convert(code, plain, to);
    }
}
