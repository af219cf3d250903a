# The ledger's limits: design or bug

Earlier entries and the documents list limits without saying which are faults. These are the ones that concern the ledger and the block rules, sorted by reading.

## Bugs

| Limit | State |
|---|---|
| A void body applies none of its certified EBs | [Fixed from version 4](bugs/void-body-drops-commits.md), for those that can apply |
| A joint endorsement counts live stake and splits releases | [Only with releases that no longer connect](bugs/joint-endorsement-splits-releases.md). Version 4 has none |
| An epoch without stake ends the chain | [Fixed from version 4](bugs/epoch-without-stake.md) |
| Two Plutus operations exceed their price | [Open](bugs/plutus-allocation-price.md) |
| Version 1 commits an EB after a TTL, leaves the order of commits to voters, and accepts keys of small order | Fixed from version 2. Signed history keeps its rules |

## Limits of the design

| Limit | Why it stays |
|---|---|
| A certified EB that conflicts or is out of order does not apply | The alternative is a double spend, or Praos waiting for execution |
| Confirmation ends if over 25% of one epoch's stake never votes, including stake without a voting key or a seat | Passing over a committee would let two sides of a partition confirm |
| Stolen node keys of 75% of stake can activate version 2 or 3 | Signed history keeps that rule. Version 4 needs cold keys |
| Funds of version 1 on keys of small order or undecodable scripts cannot be spent later | Anyone can spend the former under version 1, and the upgrade steps say to move both |
| A zero withdrawal in an EB lands although its account has changed | A certified EB must have one verdict on every state that has its inputs. It moves nothing |
| A key's owner can craft a signature that only this ledger accepts | Batch and single verification must agree. It needs the secret key |
| Some scripts need more steps than on Cardano | Cardano's model underprices large operands, and work limits rest on the price |
| No governance or slashing | Not implemented. The first is refused by name |
| Every stored summary holds all stake accounts | A limit of scale, at tens of thousands of accounts, each with a deposit. No answer is wrong |
| An update of `minicbor` or `pallas` can change verdicts, and the project's own cryptography has no outside audit | A risk, not a known fault. The lock file, pinned encodings and differential tests guard it |
