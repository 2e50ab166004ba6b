package interisland.external.xfr;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Finds a primary's newest serial. Either of two addresses may lag, so both are asked, but one that
 * is known to be silent is not waited for. The state loop owns it.
 */
final class Offers {
  private static final int MAX_UNAWAITED = 8;
  private static final int EMPTY_SOA_BYTES = 22;

  /**
   * A primary's newest SOA.
   *
   * @param from the addresses that have it, the better first
   * @param doubtful whether that address went back earlier, so that its serials may stand for other
   *     records
   * @param unheard the address that gave no SOA, and may have a newer one
   */
  record Offer(Rr soa, Server from, boolean doubtful, @Nullable Server unheard) {
    int serial() {
      return Serials.of(soa);
    }
  }

  /** The last serial of an address that was behind the other. */
  private record Lag(Server address, int serial, boolean wentBack) {}

  private static final class Silence {
    /** The zones that were checked without this address. */
    final Set<Name> unheard = new LinkedHashSet<>();

    int unawaited;
  }

  final SoaQueries soas;
  final Patience forChanges = new Patience();
  final Patience forCopies = new Patience();
  private final Executor loop;
  private final Consumer<Name> due;
  private final Map<Server, Silence> silent = new HashMap<>();
  private final Map<Name, Lag> lags = new HashMap<>();

  /** {@code due} hears of the zones to check again, once a silent address replies. */
  Offers(SoaQueries soas, Executor loop, Consumer<Name> due) {
    this.soas = soas;
    this.loop = loop;
    this.due = due;
  }

  /** Fails only if every address does. */
  CompletableFuture<Offer> ask(Source source, @Nullable Rr held) {
    Name apex = source.apex();
    Server first = source.primary().first();
    Server second = source.primary().second();
    if (second == null) {
      return soas.ask(first, apex, held).thenApply(soa -> new Offer(soa, first, false, null));
    }
    Silence ofFirst = silent.get(first);
    Silence ofSecond = silent.get(second);
    if (ofFirst != null && ofSecond == null) {
      return askWithout(first, ofFirst, second, apex, held);
    }
    if (ofSecond != null && ofFirst == null) {
      return askWithout(second, ofSecond, first, apex, held);
    }
    return better(askAt(first, second, apex, held), askAt(second, first, apex, held), held);
  }

  /** As {@link #ask}, but it waits for a silent address too, and needs no leave to query. */
  CompletableFuture<Offer> askBoth(Source source, @Nullable Rr held) {
    Name apex = source.apex();
    Server first = source.primary().first();
    Server second = requireNonNull(source.primary().second());
    Rr from = held != null ? held : new Rr(apex, Type.SOA, 0, new byte[EMPTY_SOA_BYTES]);
    return better(askAt(first, second, apex, from), askAt(second, first, apex, from), held);
  }

  void forget(Name apex) {
    lags.remove(apex);
    forChanges.forget(apex);
    forCopies.forget(apex);
  }

  private CompletableFuture<Offer> askWithout(
      Server quiet, Silence silence, Server other, Name apex, @Nullable Rr held) {
    silence.unheard.add(apex);
    if (silence.unawaited < MAX_UNAWAITED) {
      silence.unawaited++;
      var _ = askAt(quiet, other, apex, held).whenComplete((_, _) -> silence.unawaited--);
    }
    CompletableFuture<Offer> asked = askAt(other, quiet, apex, held);
    return asked
        .handle((offer, failure) -> failure == null && !isBehind(offer, held))
        .thenCompose(
            enough ->
                enough
                    ? asked.thenApply(this::chosen)
                    : better(asked, askAt(quiet, other, apex, held), held));
  }

  private CompletableFuture<Offer> askAt(
      Server address, Server other, Name apex, @Nullable Rr held) {
    return soas.ask(address, apex, held)
        .whenCompleteAsync(
            (_, failure) -> note(address, failure != null && SoaQueries.isSilence(failure)), loop)
        .thenApply(
            soa -> {
              Lag lag = lagOf(address, apex);
              return new Offer(soa, address, lag != null && lag.wentBack, other);
            });
  }

  private void note(Server address, boolean isSilent) {
    if (isSilent) {
      silent.computeIfAbsent(address, _ -> new Silence());
    } else {
      Optional.ofNullable(silent.remove(address)).ifPresent(ended -> ended.unheard.forEach(due));
    }
  }

  private CompletableFuture<Offer> better(
      CompletableFuture<Offer> one, CompletableFuture<Offer> other, @Nullable Rr held) {
    return CompletableFuture.allOf(one, other)
        .handle((_, failure) -> failure == null)
        .thenCompose(
            both ->
                both
                    ? completedFuture(better(one.resultNow(), other.resultNow(), held))
                    : other.isCompletedExceptionally() ? alone(one, other) : alone(other, one))
        .thenApply(this::chosen);
  }

  /** An address that says that it lacks the zone has been heard, and offers no newer serial. */
  private static CompletableFuture<Offer> alone(
      CompletableFuture<Offer> asked, CompletableFuture<Offer> failed) {
    return DnsClient.lacksZone(failed.exceptionNow())
        ? asked.thenApply(offer -> new Offer(offer.soa, offer.from, offer.doubtful, null))
        : asked;
  }

  private Offer better(Offer one, Offer other, @Nullable Rr held) {
    boolean level = one.serial() == other.serial();
    boolean swaps =
        level
            ? other.doubtful
            : isBehind(one, held) == isBehind(other, held)
                ? Serials.isNewer(other.serial(), one.serial())
                : isBehind(one, held);
    Offer best = swaps ? other : one;
    Offer rest = swaps ? one : other;
    if (!level) {
      noteLag(rest, held);
    }
    return new Offer(
        best.soa, level ? best.from.before(rest.from) : best.from, best.doubtful, null);
  }

  private void noteLag(Offer offer, @Nullable Rr held) {
    Lag before = lagOf(offer.from, offer.soa.owner());
    boolean wentBack =
        before == null
            ? isBehind(offer, held)
            : before.wentBack || Serials.isNewer(before.serial, offer.serial());
    lags.put(offer.soa.owner(), new Lag(offer.from, offer.serial(), wentBack));
  }

  private Offer chosen(Offer offer) {
    if (lagOf(offer.from.first(), offer.soa.owner()) != null) {
      lags.remove(offer.soa.owner());
    }
    return offer;
  }

  private @Nullable Lag lagOf(Server address, Name apex) {
    Lag lag = lags.get(apex);
    return lag != null && lag.address.equals(address) ? lag : null;
  }

  private static boolean isBehind(Offer offer, @Nullable Rr held) {
    return held != null
        && offer.serial() != Serials.of(held)
        && !Serials.isNewer(offer.serial(), Serials.of(held));
  }
}
