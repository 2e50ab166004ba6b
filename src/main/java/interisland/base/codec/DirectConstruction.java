package interisland.base.codec;

import java.lang.reflect.Constructor;
import java.util.Objects;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleModule;

/**
 * Has Jackson call a record's constructor by plain reflection. Left alone it adapts a method handle
 * anew for each object, which is a third of the work of reading a command.
 */
@SuppressWarnings("serial") // the mapper is never serialized
final class DirectConstruction extends SimpleModule {
  private static final class Instantiator extends StdValueInstantiator {
    private final Constructor<?> constructor;

    Instantiator(StdValueInstantiator usual, Constructor<?> constructor) {
      super(usual);
      this.constructor = constructor;
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException | IllegalArgumentException e) {
        throw wrapAsDatabindException(context, Objects.requireNonNullElse(e.getCause(), e));
      }
    }
  }

  @Override
  public void setupModule(SetupContext context) {
    context.addValueInstantiators(
        new ValueInstantiators.Base() {
          @Override
          public ValueInstantiator modifyValueInstantiator(
              DeserializationConfig config,
              BeanDescription.Supplier bean,
              ValueInstantiator usual) {
            return usual instanceof StdValueInstantiator standard
                    && bean.isRecordType()
                    && usual.getWithArgsCreator() instanceof AnnotatedConstructor creator
                    && creator.getAnnotated().trySetAccessible()
                ? new Instantiator(standard, creator.getAnnotated())
                : usual;
          }
        });
  }
}
