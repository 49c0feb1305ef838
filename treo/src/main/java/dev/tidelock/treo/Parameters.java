package dev.tidelock.treo;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.tidelock.model.NearNames;
import dev.tidelock.treo.syntax.TreoParser.ParameterContext;
import dev.tidelock.treo.syntax.TreoParser.TypeContext;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** The types of parameters, and their values as the command line gives them. */
final class Parameters {
    private Parameters() {}

    /** One spelling for each type that has several. */
    static String typeName(TypeContext type) {
        return switch (type.getText()) {
            case "Integer" -> "int";
            case "String" -> "string";
            case "Double", "float" -> "double";
            case "Boolean", "boolean" -> "bool";
            default -> type.getText();
        };
    }

    /** Returns the argument as the parameter's type, or reports at {@code use} that it has another. */
    static Datum check(ParameterContext parameter, Datum argument, ParserRuleContext use) {
        String type = declaredType(parameter);
        if (type.equals("double") && argument instanceof Datum.Whole(long whole)) {
            return Arithmetic.decimal(Long.toString(whole), use);
        }
        if (!type.isEmpty() && !argument.kind().endsWith(" " + type)) {
            throw new Fault(
                    use,
                    "the parameter '" + parameter.variable().getText() + "' has the type " + type + ", but is given "
                            + argument.kind());
        }
        return argument;
    }

    static Datum parse(ParameterContext parameter, String name, String text, Scope scope) {
        String type = declaredType(parameter);
        Long whole = Longs.tryParse(text);
        Double decimal = Doubles.tryParse(text);
        Datum value = switch (type) {
            case "int" -> whole == null ? null : new Datum.Whole(whole);
            case "double" -> decimal == null ? null : Arithmetic.decimal(text, parameter);
            case "bool" -> text.matches("true|false") ? new Datum.Truth(Boolean.parseBoolean(text)) : null;
            case "component" -> Terms.lookUp(text, parameter, scope);
            case "string" -> new Datum.Text(text);
            default -> whole == null ? new Datum.Text(text) : new Datum.Whole(whole);
        };
        if (value == null) {
            throw new Fault(
                    parameter, "the parameter '" + name + "' has the type " + type + ", but is given '" + text + "'");
        }
        return value;
    }

    /** Empty if the parameter takes any value. */
    private static String declaredType(ParameterContext parameter) {
        if (parameter.type() == null) {
            return parameter.signature() == null ? "" : "component";
        }
        String type = typeName(parameter.type());
        List<String> known = List.of("int", "string", "double", "bool");
        if (!known.contains(type)) {
            throw new Fault(
                    parameter.type(),
                    "a parameter is an int, string, double or bool, not '" + type + "'"
                            + NearNames.suggest(type, known));
        }
        return type;
    }
}
