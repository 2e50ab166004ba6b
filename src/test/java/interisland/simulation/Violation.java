package interisland.simulation;

/** A broken invariant. */
final class Violation extends AssertionError {
  final Invariant invariant;

  Violation(Invariant invariant, String what) {
    super(invariant + ": " + what);
    this.invariant = invariant;
  }

  Violation(Violation cause, String remark) {
    super(cause.getMessage() + remark);
    invariant = cause.invariant;
  }

  Violation(Throwable crash) {
    super(Invariant.NO_CRASH + ": " + crash, crash);
    invariant = Invariant.NO_CRASH;
  }
}
