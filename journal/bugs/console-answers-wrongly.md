# The console gave three wrong answers, and seven poor ones

**How it showed.** A review used the console in a browser, as an operator and as tenants.

| What happened | Cause | Fix |
|---|---|---|
| A tenant was told "would be delivered" of an event that its publisher would refuse | The console could not say whether a publisher's name had been typed or came with a clicked row, so it judged neither | A clicked row says that it has been published. For any other, naming a publisher takes the right to administer |
| A clicked row of a sequenced publisher "would be refused" | The same | The same |
| Explaining a mistyped session made the header say "not healthy" | The look-up replaced the overview's membership with the part that a tenant may see | Explanations have an `Observer` of their own |
| A filter was said to need a test of its tenant's entitlement | The two were evaluated together | The entitlement is tried first, and named |
| An event that would be kept had a red first hop | The live flows were described, which such a session does not use | The path is the stream's log and the edge |
| After a revocation the page said "no answer" | A browser answers 401 with a prompt, so the script timed out | A credential that is refused under `/api/` gets 403 |
| A payload was not shown; a card and the table counted different filters; links read "0/s" when nothing was known; rows could be clicked after their trial, but not reached by keyboard; small screens covered or cut text | | Each is mended in the page |

**Test.** Nine cases in `console_test.py`.

**Cost.** A visitor who asks for explanations has a second connection to each broker.
