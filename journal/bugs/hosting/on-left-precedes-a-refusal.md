# on-left-precedes-a-refusal

**Found by** a tester (a model that did not write the code), at 48a7129e.

**How it showed.** A leaver that was already out of the view submitted from `on_excluded`. It got `on_left`, which says that every message has its outcome, and then the
refusal. In firmware the refusal never came.

**Cause.** The stack reports both in one call, and a host passes submits on only after that call.

**Fix.** Both hosts hold `on_left` until they have passed on all that the application has asked for. Firmware also answers a submit from `on_left` itself, as the simulator did.

**Tests.** `test_on_left_follows_every_outcome` and `Runner.WhatALeaverSubmitsAsItIsExcludedIsAnsweredBeforeItHasLeft`.
