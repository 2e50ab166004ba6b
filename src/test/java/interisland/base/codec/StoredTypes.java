package interisland.base.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import interisland.cluster.state.Command;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the product's types that may be stored: commands, class literals, and all that they hold.
 */
final class StoredTypes {
  private final Set<Class<?>> found = new TreeSet<>(Comparator.comparing(Class::getName));

  private StoredTypes() {}

  static Set<Class<?>> all() {
    StoredTypes types = new StoredTypes();
    for (JavaClass each :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("interisland")) {
      if (each.isAssignableTo(Command.class)) {
        types.visit(each.reflect());
      }
      each.getCodeUnits().stream()
          .flatMap(unit -> unit.getReferencedClassObjects().stream())
          .forEach(literal -> types.visit(literal.getValue().reflect()));
    }
    return types.found;
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      Stream.of(generic.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> own && own.isArray()) {
      visit(own.componentType());
    } else if (type instanceof Class<?> own && own.getName().startsWith("interisland.")) {
      if (own.isSealed() && found.add(own)) {
        Stream.of(own.getPermittedSubclasses()).forEach(this::visit);
      } else if ((own.isRecord() || !fields(own).isEmpty()) && found.add(own)) {
        fields(own).forEach(field -> visit(field.getGenericType()));
      }
    }
  }

  static List<Field> fields(Class<?> type) {
    boolean all = type.isRecord() || type.isAnnotationPresent(JsonAutoDetect.class);
    return Stream.of(type.getDeclaredFields())
        .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
        .filter(field -> all || Modifier.isPublic(field.getModifiers()))
        .toList();
  }
}
