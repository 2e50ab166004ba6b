package interisland;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * As {@link KnownBug}, for a row of {@code docs/reference/limits.md}. The test asserts what one
 * would wish for, in a case that no gateway can tell from another.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownLimit {
  /** The limit's name. Give it to {@code as} in the assertion that shows it. */
  String value();
}
