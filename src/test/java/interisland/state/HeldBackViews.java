package interisland.state;

import java.util.concurrent.CompletableFuture;

/** The views of a leader whose followers apply nothing until they are let go. */
public final class HeldBackViews implements Views {
  public long lastAwaited;
  public long slowest = Long.MAX_VALUE;
  private final Views own;
  private final CompletableFuture<View> shown = new CompletableFuture<>();

  public HeldBackViews(Views own) {
    this.own = own;
  }

  public void letGo() {
    shown.complete(own.latest());
  }

  @Override
  public CompletableFuture<View> readAtLeast(long position) {
    lastAwaited = position;
    return shown;
  }

  @Override
  public View latest() {
    return own.latest();
  }

  @Override
  public long builtByAll() {
    return Math.min(slowest, latest().position());
  }

  @Override
  public boolean mayAnswer() {
    return true;
  }
}
