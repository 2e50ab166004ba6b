# Some ordinary input is mishandled

**Open.** K115.

**How it shows.** A TSIG key file with a comment is refused, and so is an ION plan with `d contact 0 1 3`. `check` takes the `dns` address `[fe80::1]:5353`, which names no interface and so cannot work.

**Cause.** `TsigKey` matches one layout of a key statement. `IonPlan` knows ION's special times only where a contact is added. Nothing looks at an address's scope.

**Test.** `dns.access.KnownBugsTest.aKeyFileMayHaveAComment`, and in `tools.cli.KnownBugsTest`, `anIonPlanMayDeleteAContactAtTimeZero` and `aLinkLocalDnsAddressThatCannotWorkIsRefused`.
