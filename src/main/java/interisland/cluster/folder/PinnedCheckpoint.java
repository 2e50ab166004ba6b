package interisland.cluster.folder;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/** A checkpoint's folder, which is kept until this is closed. Copy it whole for a backup. */
public final class PinnedCheckpoint implements AutoCloseable {
  private final Checkpoint checkpoint;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  PinnedCheckpoint(Checkpoint checkpoint, Runnable release) {
    this.checkpoint = checkpoint;
    this.release = release;
  }

  public Path folder() {
    return checkpoint.folder();
  }

  public long position() {
    return checkpoint.position();
  }

  public Manifest manifest() {
    return checkpoint.manifest();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      release.run();
    }
  }
}
