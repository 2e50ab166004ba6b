package interisland.tools.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Waits for a call that may rightly take hours, for as long as its server shows signs of life.
 *
 * @param pause between two looks at the server
 * @param mostSilences looks in a row that may get no reply
 */
record Vigil(Duration pause, int mostSilences) {
  <T> T await(Callable<T> call, BooleanSupplier replies) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    Thread.ofPlatform().name("call").daemon().start(task);
    for (int silences = 0; silences <= mostSilences || task.isDone(); ) {
      try {
        return task.get(pause.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        silences = replies.getAsBoolean() ? 0 : silences + 1;
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException failure -> throw failure;
          case RuntimeException failure -> throw failure;
          case null, default -> throw new IllegalStateException(e);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    throw new IOException("the node has stopped answering, so the outcome is not known");
  }
}
