"""Input: Earth is backed up, and a day later is restored from that backup. Its disk is then lost, and the next machine's clock is a day slow.
  The operator restores the same backup, starts the gateway, sets the clock, and resumes.
Fault: Hosts get a serial that is 864,000 older than the one that they had.
Right: They get a newer one, since the clock was right before any serial was shown.
Cause: Only the restore worked out the ceilings.
With --control the clock is right at the second restore too.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

DAY = 86_400
federation({"earth": ({"earth.": ""}, "")})
do("earth", "backup earth.backup")
must("mount -t tmpfs none /dev/shm")  # libfaketime leaves files there


def restore_and_resume(ahead_s):
    stop("earth")
    shutil.rmtree("earth/data")
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    must(
        f"LD_PRELOAD={library} FAKETIME=+{ahead_s} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0"
        f" {II} restore earth.backup earth/earth-1.toml"
    )
    run_with_clock("earth", ahead_s)
    set_clock("earth", DAY)
    time.sleep(3)
    do("earth", "resume --all")
    assert wait(lambda: look("earth", "earth.").serials), "the zone is not served"
    return look("earth", "earth.").serials["earth."]


shown = restore_and_resume(DAY)
now = restore_and_resume(DAY if CONTROL else 0)
verdict(is_older(shown, now), f"hosts had serial {shown}, and now get {now}")
