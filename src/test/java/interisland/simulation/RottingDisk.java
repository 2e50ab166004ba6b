package interisland.simulation;

import interisland.base.store.DamagedException;
import interisland.base.store.Disk;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk whose running store meets a damaged table once, and reports it as RocksDB's does. */
final class RottingDisk {
  private final Disk disk;
  private Consumer<DamagedException> listener = _ -> {};
  private byte @Nullable [] rotten;
  private boolean failed;

  RottingDisk(Disk disk) {
    this.disk = disk;
  }

  void failNextScanOfHistory() {
    rotten = Keyspace.LEDGER.key(1).toBytes();
  }

  boolean hasFailed() {
    return failed;
  }

  Disk asDisk() {
    return proxy(
        Disk.class,
        (_, method, arguments) -> {
          Object result = call(disk, method, arguments);
          return method.getName().equals("openCopy") ? rotting((Store) result) : result;
        });
  }

  @SuppressWarnings("unchecked") // it is the type of onDamage's parameter
  private Store rotting(Store store) {
    return proxy(
        Store.class,
        (_, method, arguments) -> {
          if (method.getName().equals("onDamage")) {
            listener = (Consumer<DamagedException>) arguments[0];
          } else if (method.getName().equals("scan") && isRotten((byte[]) arguments[0])) {
            failed = true;
            var damage = new DamagedException("a table is damaged", new IOException("checksum"));
            listener.accept(damage);
            throw damage;
          }
          return call(store, method, arguments);
        });
  }

  private boolean isRotten(byte[] key) {
    return !failed && rotten != null && Arrays.mismatch(key, rotten) == rotten.length;
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
