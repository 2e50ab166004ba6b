# `check` takes an HTTP key that does not match its certificate

**Open.** K58.

**How it shows.** A config names one pair's certificate and another pair's key. `check` says that it is sound.

**Cause.** `check` does not load the pair, and `ServerTls.load` would not compare the two either.

**Test.** `tools.cli.KnownBugsTest.anHttpKeyThatDoesNotMatchItsCertificateIsRefused`.
