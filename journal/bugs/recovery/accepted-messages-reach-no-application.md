# accepted-messages-reach-no-application

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** After three short cuts on nodes-3, 31 messages were accepted that no node had delivered. Drawn cuts of that shape did it in 20 of
4,500 runs.

**Cause.** Heirs vote before they are members again. The one member was cut off, and they confirmed and wrote what it had sent.

**Fix.** Data is void while the view has fewer nodes than make a majority. The release waits one lull, so that those whom the carry excluded have said
goodbye by then. And a computer that is no member writes none of the carried entries, but fetches them from one that delivered them. None of 7,000
drawn runs has it now.

**What failed.** An heir that said goodbye before it vouched left out the other excluded nodes. A carrier that vouches last always delivers, but
doubled the needless restarts, from 19 to 43 in 2,500.

**Cost.** A carry takes 0.35 ms longer. On a vehicle of computers alone, messages also wait until a majority has rejoined.

**Tests.** `test_heirs_that_are_no_members_confirm_no_message_that_nobody_delivers`, `brief_cuts` seed 91,
`Machine.DataIsVoidWhileItsMembersAreFewerThanAMajority`.
