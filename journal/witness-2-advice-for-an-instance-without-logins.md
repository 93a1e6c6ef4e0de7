# witness-2: `declare-lost` gave advice that did not apply

**Found by** a tester (witness), a model. The server's only instance listened but rejected all logins.
The refusal advised omitting `--api-url`, which was already omitted.

**Cause.** The local check needs a login on a primary, but the message omitted that condition.

**Fix.** The message states the condition. The refusal stays, because such an instance may accept writes later.

**Test.** None covers the new text.
