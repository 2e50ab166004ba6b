package interisland;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that asserts what is right, and fails because of one of the README's known
 * issues. It is reported as skipped while that assertion fails. It fails if it passes, or if
 * anything else goes wrong.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownBug {
  /** The bug's name. Give it to {@code as} in the assertion that shows it. */
  String value();

  /** Turns the expected failure into a skip. */
  final class Expectation implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
      String id =
          bug != null ? bug.value() : call.getExecutable().getAnnotation(KnownLimit.class).value();
      String page = bug != null ? "README.md" : "docs/reference/limits.md";
      try {
        test.proceed();
      } catch (AssertionError failure) {
        if (!String.valueOf(failure.getMessage()).contains("[" + id + "]")) {
          throw failure;
        }
        Assumptions.abort(id + " is still there, as " + page + " says: " + failure.getMessage());
      }
      throw new AssertionError(id + " no longer shows: remove its mark, and its line in " + page);
    }
  }
}
