package interisland;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import interisland.base.health.AlarmKind;
import interisland.cluster.state.Command;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Names in the source are the keys of what is stored as CBOR, so renaming one loses data. */
class StoredNamesTest {
  private static final Path PINNED = Path.of("src/test/resources/stored-names.txt");

  /** Alarms are never stored, and the manual pins their names. */
  private final Set<Class<?>> seen = new HashSet<>(Set.of(AlarmKind.class));

  private final Set<String> names = new TreeSet<>();

  @Test
  void everyStoredNameIsPinned() throws IOException {
    JavaClasses product =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("interisland");
    for (JavaClass each : product) {
      if (each.isAssignableTo(Command.class)) {
        visit(each.reflect());
      }
      // A record is read through its class literal.
      each.getCodeUnits().stream()
          .flatMap(unit -> unit.getReferencedClassObjects().stream())
          .forEach(literal -> visit(literal.getValue().reflect()));
    }
    Files.write(Path.of("target/stored-names.txt"), names);

    assertThat(names)
        .as("add new lines from target/stored-names.txt; keep old names with @JsonProperty")
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(PINNED));
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      Stream.of(generic.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> own
        && own.getName().startsWith("interisland.")
        && seen.add(own)) {
      if (own.isSealed()) {
        Stream.of(own.getPermittedSubclasses()).forEach(this::visit);
      } else if (own.isEnum()) {
        names.add(list(Stream.of(own.getEnumConstants()).map(each -> ((Enum<?>) each).name())));
      } else if (own.isRecord() || own.isAnnotationPresent(JsonAutoDetect.class)) {
        List<Field> fields =
            Stream.of(own.getDeclaredFields())
                .filter(
                    field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                .toList();
        names.add(
            (isTagged(own) ? own.getSimpleName() : "")
                + list(fields.stream().map(StoredNamesTest::key)));
        fields.forEach(field -> visit(field.getGenericType()));
      }
    }
  }

  private static boolean isTagged(Class<?> type) {
    return type.isAnnotationPresent(JsonTypeInfo.class)
        || Stream.of(type.getInterfaces()).anyMatch(StoredNamesTest::isTagged);
  }

  private static String key(Field field) {
    JsonProperty kept = field.getAnnotation(JsonProperty.class);
    return kept == null ? field.getName() : kept.value();
  }

  private static String list(Stream<String> names) {
    return names.collect(Collectors.joining(" ", "(", ")"));
  }
}
