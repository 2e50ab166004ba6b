package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.routing.Timing;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rate that a link really carries, up to the plan's. If much less comes than leaves, it
 * tries the rate that came. A full link then delivers a greater share, and a noisy one the same, so
 * noise lowers no rate. A lower rate is {@link RateDoubt doubted} as time passes. See
 * journal/real-rate.md.
 */
public final class RateFinder {
  /** How many samples in a row decide a rate. A burst or a cut spoils only one or two. */
  private static final int SAMPLES = 4;

  private static final long SAMPLE_REAL_MS = 300;
  private static final double SUSPECT_BELOW = 0.8;

  /** Keeps a little under what came, so that the modem's queue empties. */
  private static final double HEADROOM = 0.92;

  private static final double FIRST_GAIN = 1.25;
  private static final double MAX_GAIN = 4;
  private static final int SAMPLES_BETWEEN_TRIALS = 16;
  private static final int TRIAL_PACKETS = 128;
  private static final long TRIAL_REAL_MS = 3000;
  private static final long PAUSE_REAL_MS = 1000;
  private static final double LEAST_BITS_PER_SECOND = 1200;

  /** After this long without a flow, and two round trips, the rate is unknown again. */
  private static final long FORGET_MS = 600_000;

  // While it is unknown, the rate halves again and again as packets outrun their reports.
  private static final int FIRST_PACKETS = 32;
  private static final long FIRST_MS = 200;
  private static final int PACKETS_A_CONFIRMED = 3;
  private static final double PACKETS_A_HALVING = 16;
  private static final double LEAST_WARY_BITS_PER_SECOND = 16_000;

  private final RateMeter meter = new RateMeter();
  private final FragmentMeter fragments = new FragmentMeter();
  private final Deque<RateMeter.Sample> samples = new ArrayDeque<>();
  private final RateDoubt doubt = new RateDoubt();
  private long planned;
  private double rate;

  /** The share that comes while the link is not full. */
  private double usual = 1;

  private double gain = FIRST_GAIN;
  private int samplesToWait;

  /** Rises when a trial begins or ends. */
  private int trial;

  /** The rate on trial, or 0. */
  private double tried;

  private double shareToPass;
  private long trialPackets;
  private long trialBegan;
  private boolean trialSent;

  /**
   * Whether the trial is of the plan's rate, for a doubt. If nothing tells against it, it passes.
   */
  private boolean doubting;

  /** How many samples in a row have shown the old rate sound, since a lower went on trial. */
  private int soundSamples;

  /** A lower rate that has passed its trial, and is taken if the old one still fails. Or 0. */
  private double proposed;

  private boolean wary;
  private long credit;
  private long sentAt = Long.MIN_VALUE / 2;

  /** The contact at the rate to send at. */
  public Window limit(Window window) {
    if (window.bitsPerSecond() != planned) {
      planned = window.bitsPerSecond();
      endTrial((double) planned);
    }
    if (doubt.isBursting()) {
      return window;
    }
    double now = tried > 0 && !trialSent ? tried : rate;
    if (wary && credit < 0) {
      double halved = now * Math.pow(2, credit / PACKETS_A_HALVING);
      now = Math.min(now, Math.max(halved, LEAST_WARY_BITS_PER_SECOND));
    }
    return now < planned ? window.at((long) now) : window;
  }

  /** The rate found so far, or 0 before the first contact. */
  public long bitsPerSecond() {
    return (long) (tried > 0 && !trialSent ? Math.min(tried, rate) : rate);
  }

  public boolean isBelowPlan() {
    return bitsPerSecond() < planned;
  }

  public boolean isUnderHalfOfPlan() {
    return 2 * rate < planned;
  }

  /** Forgets a rate that no flow has borne out for long, or that none can any more. */
  public void passTime(Timing timing, long now) {
    boolean learnt = rate < planned || tried > 0 || proposed > 0 || !samples.isEmpty();
    if (learnt
        && (timing.isOneWay() || Math.abs(now - sentAt) > FORGET_MS + 2 * timing.roundTrip())) {
      forget();
    }
    doubt.passTime(rate < planned || (timing.isShort() && isBelowPlan()), now);
  }

  public void datagramSent(int wireBytes) {
    meter.datagramSent(wireBytes);
    fragments.datagramSent(wireBytes);
  }

  public void packetSent(
      Frame.Source source, boolean fragmented, Window window, Timing timing, long now) {
    boolean prompt = timing.isReportedPromptly(window, now);
    if (prompt && now - sentAt > FORGET_MS) {
      startWarily();
    }
    wary &= prompt;
    credit--;
    sentAt = now;
    if (fragmented) {
      fragments.packetSent(nextTrial(), now, pauseMs(window, timing));
    } else {
      meter.packetSent(source, nextTrial(), now, pauseMs(window, timing));
    }
    countForTrial(prompt, timing, now);
    doubt.packetSent(source, now + timing.roundTrip() + window.sendingMs(source.packet().length));
    if (doubt.takeTurn(timing, now)) {
      test(timing, now);
    }
  }

  /**
   * Spare repair has left as fragments. It can fill the link by itself, and next to no bundle then
   * comes whole, so it must count as a flow.
   */
  public void spareSentInFragments(Window window, Timing timing, long now) {
    fragments.packetSent(nextTrial(), now, pauseMs(window, timing));
    countForTrial(false, timing, now);
  }

  private int nextTrial() {
    return trialSent ? trial + 1 : trial;
  }

  private static long pauseMs(Window window, Timing timing) {
    return timing.clock().during(PAUSE_REAL_MS) + window.sendingMs(4 * Sizes.MAX_PACKET_BYTES);
  }

  private void countForTrial(boolean prompt, Timing timing, long now) {
    trialBegan = trialPackets++ == 0 ? now : trialBegan;
    // Only a short hop keeps to a lower rate until the verdict. On a long one, that takes too long.
    trialSent |=
        tried > 0
            && (tried > rate || !prompt)
            && trialPackets >= TRIAL_PACKETS
            && now - trialBegan >= timing.clock().during(TRIAL_REAL_MS);
  }

  private void test(Timing timing, long now) {
    if (timing.isShort()
        && timing
            .answer(now)
            .filter(due -> due.earliest() - now <= timing.roundTrip())
            .isPresent()) {
      doubt.beginBurst();
    } else if (doubting && isFailingSoFar()) {
      endTrial(rate);
    } else if (doubting) {
      forget();
    } else if (rate < planned) {
      trial++; // what has left since the last trial already has the next number
      beginTrial((double) planned, HEADROOM * usual);
      doubting = true;
    }
  }

  /** On a thin link with gaps, the next test can be due before a trial has all its samples. */
  private boolean isFailingSoFar() {
    return !samples.isEmpty()
        && samples.stream().allMatch(sample -> sample.delivered() < SUSPECT_BELOW * usual);
  }

  private void startWarily() {
    endTrial((double) planned);
    wary = true;
    credit = firstPackets();
  }

  public void forget() {
    usual = 1;
    endTrial((double) planned);
  }

  public void confirmed(long packets) {
    credit += PACKETS_A_CONFIRMED * packets;
  }

  /** What a cut has taken, or the neighbour cannot yet report, says nothing of the rate. */
  public void excuseUnreported() {
    credit = Math.max(credit, firstPackets());
  }

  private long firstPackets() {
    return Math.max(FIRST_PACKETS, planned * FIRST_MS / 8000 / Sizes.MAX_PACKET_BYTES);
  }

  public void report(Frame.Report report, Timing timing) {
    if (doubt.isRefutedBy(report, timing.clock().now())) {
      startWarily();
    }
    take(meter.read(report, timing.clock().during(SAMPLE_REAL_MS)));
  }

  public Frame.@Nullable Mark takeMark(long now) {
    return fragments.takeMark(now);
  }

  public void count(Frame.Count count, Timing timing) {
    take(fragments.read(count, timing.clock().during(SAMPLE_REAL_MS)));
  }

  private void take(RateMeter.@Nullable Sample sample) {
    if (sample != null && sample.trial() == trial - 1 && tried > 0 && tried < rate) {
      soundSamples = sample.delivered() < SUSPECT_BELOW * usual ? 0 : soundSamples + 1;
      if (soundSamples == SAMPLES) {
        endTrial(rate); // the loss has ended by itself
      }
    }
    if (sample == null || sample.trial() < trial) {
      return;
    }
    if (sample.trial() > trial) {
      endTrial(rate); // too little of it was reported
    }
    samples.add(sample);
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
    if (samples.size() == SAMPLES) {
      var shares = samples.stream().mapToDouble(RateMeter.Sample::delivered).summaryStatistics();
      double came = samples.stream().mapToDouble(RateMeter.Sample::bitsPerSecond).sum() / SAMPLES;
      double carried =
          Math.min(Math.max(rate, tried), Math.max(LEAST_BITS_PER_SECOND, HEADROOM * came / usual));
      if (tried > 0) {
        judge(shares, carried);
      } else {
        watch(shares, carried);
      }
    }
  }

  private void watch(DoubleSummaryStatistics shares, double carried) {
    usual = Math.max(usual, shares.getMin());
    boolean failing = shares.getMax() < SUSPECT_BELOW * usual;
    // A small flow gives a sample only if it was held up, so one from each of several shows
    // nothing.
    boolean lasting =
        samples.stream().map(RateMeter.Sample::flow).distinct().count() <= SAMPLES / 2;
    if (proposed > 0) {
      rate = shares.getAverage() < HEADROOM * usual ? proposed : rate;
      proposed = 0;
      samples.clear();
    } else if (failing && lasting && carried < rate) {
      beginTrial(carried, Math.sqrt(shares.getMax() * usual));
    } else if (rate < planned && --samplesToWait < 0) {
      beginTrial(Math.min((double) planned, rate * gain), HEADROOM * usual);
    }
  }

  private void judge(DoubleSummaryStatistics shares, double carried) {
    if (tried < rate) {
      usual = shares.getAverage();
      gain = FIRST_GAIN;
      samplesToWait = 0;
      double found = shares.getMin() > shareToPass ? tried : rate;
      // A fade may have ended before the trial. What has left at the old rate since will show that.
      boolean unsure = trialSent && found < rate;
      endTrial(unsure ? rate : found);
      proposed = unsure ? found : 0;
    } else {
      boolean passed = shares.getAverage() > shareToPass;
      gain = passed ? Math.min(MAX_GAIN, gain * gain) : FIRST_GAIN;
      samplesToWait = passed ? 0 : SAMPLES_BETWEEN_TRIALS;
      endTrial(passed ? tried : Math.max(rate, carried));
    }
  }

  private void beginTrial(double bitsPerSecond, double share) {
    endTrial(rate);
    tried = bitsPerSecond;
    shareToPass = share;
    trialPackets = 0;
    wary = false;
  }

  private void endTrial(double found) {
    rate = found;
    tried = 0;
    trialSent = false;
    doubting = false;
    soundSamples = 0;
    proposed = 0;
    trial++;
    samples.clear();
  }
}
