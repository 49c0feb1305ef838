package dev.tidelock.cli.command;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a size such as {@code 500MB} or {@code 1.5GiB} as bytes. */
final class ByteSize implements ITypeConverter<Long> {
    private static final String PREFIXES = "KMGTP";
    private static final Pattern SIZE =
            Pattern.compile("([0-9]{1,19}(?:\\.[0-9]{1,9})?) ?(?:([" + PREFIXES + "])(I?))?B?");

    @Override
    public Long convert(String text) {
        Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
        if (size.matches()) {
            int power = size.group(2) == null ? 0 : 1 + PREFIXES.indexOf(size.group(2));
            BigDecimal unit =
                    BigDecimal.valueOf("I".equals(size.group(3)) ? 1024 : 1000).pow(power);
            var bytes = new BigDecimal(size.group(1)).multiply(unit).toBigInteger();
            if (bytes.bitLength() < Long.SIZE) {
                return bytes.longValueExact();
            }
        }
        throw new TypeConversionException("'" + text + "' is not a size such as 500MB or 50GiB");
    }
}
