"""Checks the observations of `observers.py` against a model ledger for each block of each fork."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from observers import PAGE_SIZE
from record import INVALID_KINDS, MAX_ABSENCE_AGE_S, Record


@dataclass(frozen=True)
class Wallet:
    """The state of one address after a block."""

    # The lovelace, the block's hash and the transaction's index, by reference and in chain order.
    outputs: dict[str, tuple[int, str, int]]
    # The id, the height and the index of each transaction that spends from the address or pays it.
    history: list[list[Any]]


class Block:
    def __init__(self, content: dict[str, Any], parent: "Block | None") -> None:
        self.parent, self.transactions = parent, content["transactions"]
        self.hash, self.height, self.slot = content["id"], content["height"], content["slot"]
        self.wallets: dict[str, Wallet] = {}

    def iter_chain(self) -> Iterator["Block"]:
        """Iterate from this block down to the first one."""
        block: Block | None = self
        while block:
            yield block
            block = block.parent

    @cached_property
    def ids(self) -> list[str]:
        return [transaction["id"] for transaction in self.transactions]

    def get_wallet(self, address: str) -> Wallet:
        wallet, missing = Wallet({}, []), []
        for block in self.iter_chain():
            if address in block.wallets:
                wallet = block.wallets[address]
                break
            missing.append(block)
        for block in reversed(missing):
            wallet = block.wallets[address] = block.apply_transactions(wallet, address)
        return wallet

    def apply_transactions(self, wallet: Wallet, address: str) -> Wallet:
        outputs, history = dict(wallet.outputs), list(wallet.history)
        for index, transaction in enumerate(self.transactions):
            spent = [outputs.pop(each) for each in transaction["inputs"] if each in outputs]
            created = {
                f"{transaction['id']}#{output_index}": (lovelace, self.hash, index)
                for output_index, (owner, lovelace) in enumerate(transaction["outputs"])
                if owner == address
            }
            outputs |= created
            if spent or created:
                history.append([transaction["id"], self.height, index])
        return Wallet(outputs, history)

    def collect_rows(self, addresses: list[str]) -> set[tuple[str, int]]:
        """Return the id and the height of each transaction in the histories of `addresses`."""
        return {(row[0], row[1]) for each in addresses for row in self.get_wallet(each).history}

    def list_spenders(self, transaction_id: str) -> list[list[Any]]:
        """Return each output index of the transaction, with the id of its spender or `None`."""
        spenders: dict[str, str] = {}
        for block in self.iter_chain():
            for transaction in reversed(block.transactions):
                if transaction["id"] == transaction_id:
                    indexes = range(len(transaction["outputs"]))
                    return [[each, spenders.get(f"{transaction_id}#{each}")] for each in indexes]
                spenders |= dict.fromkeys(transaction["inputs"], transaction["id"])
        return []

    def get_expected_value(self, observation: dict[str, Any]) -> object:
        wallet = self.get_wallet(observation["address"])
        outputs = [[reference, fields[0]] for reference, fields in wallet.outputs.items()]
        match observation["view"]:
            case "outputs":
                return outputs
            case "output_set":
                return sorted(outputs)
            case "matches":
                return [[reference, *fields] for reference, fields in wallet.outputs.items()]
            case "balance":
                return sum(lovelace for lovelace, _, _ in wallet.outputs.values())
            case "history":
                return wallet.history[::-1][:PAGE_SIZE]
            case "spenders":
                return self.list_spenders(observation["transaction_id"])
            case _:
                included_ids = {each for block in self.iter_chain() for each in block.ids}
                return [each for each in observation["value"] if each not in included_ids]


class WalletRecord:
    def __init__(self, record: Record) -> None:
        self.record, self.check_claim = record, record.check_claim
        self.blocks: dict[str, Block] = {}
        self.entries: dict[str, list[tuple[int, float, Any]]] = defaultdict(list)
        self.subscriptions: dict[str, list[tuple[int, float, Any]]] = defaultdict(list)
        # When a node first reported each confirmed block, by hash.
        self.confirmation_times: dict[str, float] = {}
        for sent_s, received_s, index, path, _, code, content in record.read_entries():
            if path == "ogmios_block":
                self.add_block(content, index)
            elif path == "/v1/status" and code == 200:
                self.confirmation_times.setdefault(content["confirmed"]["hash"], received_s)
            elif path == "/v1/transactions/status" and code == 200:
                reports = [each for each in content if "block_hash" in each]
                self.entries["inclusion"] += [(index, sent_s, each) for each in reports]
            elif path == "subscription":
                self.subscriptions[content["addresses"][0]].append((index, received_s, content))
            elif path in ("observation", "ogmios_rollback", "feed", "confirmed_feed", "proof"):
                self.entries[path].append((index, received_s, content))
        confirmed = [self.blocks[each] for each in self.confirmation_times if each in self.blocks]
        self.chain = list(max(confirmed, key=lambda block: block.height).iter_chain())[::-1]
        # Parallel to `chain`: when the block or a descendant was first reported as confirmed.
        self.times = [self.confirmation_times.get(each.hash, float("inf")) for each in self.chain]
        for index in reversed(range(len(self.times) - 1)):
            self.times[index] = min(self.times[index : index + 2])

    def add_block(self, content: dict[str, Any], index: int) -> None:
        block = Block(content, self.blocks.get(content["ancestor"]))
        holds = self.blocks.setdefault(block.hash, block).transactions == block.transactions
        self.check_claim(holds, "all nodes describe a block alike", (index, block.hash))

    def is_current(self, block: Block, time_s: float) -> bool:
        """Return whether `block` has every block whose absence no node may assert at `time_s`."""
        height = bisect_left(self.times, time_s - MAX_ABSENCE_AGE_S)
        return height == 0 or self.chain[height - 1] in block.iter_chain()

    def check_observations(self) -> None:
        self.record.history.phase = "wallet_record"
        self.check_blocks()
        counts: Counter[str] = Counter()
        for index, _, observation in self.entries["observation"]:
            counts[self.check_observation(index, observation)] += 1
        fork_count = sum(
            block.height <= len(self.chain) and block is not self.chain[block.height - 1]
            for block in self.blocks.values()
        )
        print(f"Ogmios blocks: {len(self.blocks)}, of which {fork_count} were orphaned")
        print(f"Checked observations: {dict(counts)}")
        for name in ("feed", "confirmed_feed"):
            self.check_feed(name)
        self.check_proofs()
        for address, messages in self.subscriptions.items():
            self.check_inclusions(messages)
            self.check_confirmations(address, messages)

    def check_blocks(self) -> None:
        expected: dict[str, dict[int, str]] = defaultdict(dict)
        for transaction_id, (block_hash, index) in self.record.positions.items():
            expected[block_hash][index] = transaction_id
        for block in self.chain:
            holds = expected[block.hash].items() <= dict(enumerate(block.ids)).items()
            self.check_claim(holds, "Ogmios has the ledger's order", block.hash)
            for transaction in block.transactions:
                if signed := self.record.transactions.get(transaction["id"]):
                    actual = (transaction["inputs"], transaction["is_valid"])
                    holds = actual == ([signed["input"]], signed["kind"] != "forfeiture")
                    self.check_claim(holds, "Ogmios describes what was signed", transaction)
        for index, sent_s, report in self.entries["inclusion"]:
            if report["block_hash"] in self.blocks:
                holds = self.blocks[report["block_hash"]].ids[report["index"] :][:1] == [
                    report["id"]
                ]
                self.check_claim(holds, "`included` has the true position", (index, sent_s, report))
        confirmation_times = {block.hash: time for block, time in zip(self.chain, self.times)}
        for index, time_s, undone_hashes in self.entries["ogmios_rollback"]:
            confirmed_s = confirmation_times.get(undone_hashes[0], time_s)
            holds = time_s - confirmed_s <= MAX_ABSENCE_AGE_S
            evidence = (index, time_s, time_s - confirmed_s, undone_hashes)
            self.check_claim(holds, "Ogmios rolls back no confirmed block", evidence)

    def check_observation(self, index: int, observation: dict[str, Any]) -> str:
        """Return the view, or "unseen" if no follower has seen the block that it names."""
        view, value = observation["view"], observation["value"]
        candidates = [
            block
            for block in self.blocks.values()
            if observation.get("hash", block.hash) == block.hash
            and observation.get("slot", block.slot) == block.slot
        ]
        if not candidates:
            return "unseen"
        matches = [block for block in candidates if block.get_expected_value(observation) == value]
        evidence = (index, observation)
        self.check_claim(bool(matches), f"`{view}` is the state after one block", evidence)
        holds = not matches or any(self.is_current(each, observation["sent_s"]) for each in matches)
        self.check_claim(holds, f"`{view}` includes what is confirmed", evidence)
        return str(view)

    def check_proofs(self) -> None:
        blocks = {each: block for block in self.chain for each in block.ids}
        for index, _, content in self.entries["proof"]:
            block, verdict, evidence = (
                blocks.get(content["id"]),
                content["verdict"],
                (index, content),
            )
            if verdict:
                is_failed = self.record.transactions[content["id"]]["kind"] == "forfeiture"
                expected = (block and block.hash, "failed" if is_failed else "confirmed")
                holds = (verdict["block_hash"], verdict["status"]) == expected
                self.check_claim(holds, "a proof has the final outcome", evidence)
            elif block:
                holds = content["sent_s"] - self.times[block.height - 1] <= MAX_ABSENCE_AGE_S
                self.check_claim(holds, "a confirmed transaction has a proof", evidence)
        count = sum(bool(content["verdict"]) for _, _, content in self.entries["proof"])
        print(f"Checked proofs: {count}, and {len(self.entries['proof']) - count} answers of 404")

    def check_feed(self, name: str) -> None:
        """The client must end with each transaction once, in order, and never lose a final one."""
        rows: list[list[Any]] = []
        confirmed_height = 0
        for index, _, event in self.entries[name]:
            if event["type"] == "rollback":
                holds = name == "feed" and event["height"] >= confirmed_height
                self.check_claim(holds, "a feed undoes no confirmation", (index, event))
                rows = [row for row in rows if row[1] <= event["height"]]
            elif event["type"] == "confirmation":
                confirmed_height = event["height"]
            if event["type"] == ("block" if name == "feed" else "confirmation"):
                rows += [[each["id"], event["height"]] for each in event["transactions"]]
        height = min(confirmed_height, len(self.chain))
        history = self.chain[height - 1].get_wallet(self.entries[name][0][2]["address"]).history
        holds = [row for row in rows if row[1] <= height] == [row[:2] for row in history]
        self.check_claim(holds, "a feed has each transaction once", (name, height))
        print(f"Checked {name}: {len(history)} transactions up to height {height}")

    def check_inclusions(self, messages: list[tuple[int, float, Any]]) -> None:
        """A subscriber that starts from a snapshot must have the history of each named block."""
        rows: set[tuple[str, int]] | None = None
        addresses: list[str] = []
        for index, time_s, message in messages:
            kind, evidence = message["type"], (index, time_s, message)
            if kind == "pending":
                holds = not any(
                    self.record.transactions[each]["kind"] in INVALID_KINDS
                    for each in message["ids"]
                )
                self.check_claim(holds, "a subscription reports only valid transactions", evidence)
            if kind in ("pending", "expired", "confirmed"):
                continue
            block = self.blocks.get(message["hash"])
            if block and rows is not None:
                if kind == "rolled_back":
                    rows = {row for row in rows if row[1] <= block.height}
                elif kind == "included":
                    new_rows = {(each, block.height) for each in message["ids"]}
                    self.check_claim(not rows & new_rows, "an inclusion comes once", evidence)
                    rows |= new_rows
                difference = rows ^ block.collect_rows(addresses)
                claim = "a subscriber has the history of the named block"
                self.check_claim(not difference, claim, (evidence, difference))
            addresses = message["addresses"]
            rows = block.collect_rows(addresses) if block else None
        print(f"Checked messages: {dict(Counter(each[2]['type'] for each in messages))}")

    def check_confirmations(self, address: str, messages: list[tuple[int, float, Any]]) -> None:
        """Each transaction of `address` is confirmed once, in its final block, and not undone."""
        rows: Counter[tuple[str, int]] = Counter()
        heights = [0]
        for index, time_s, message in messages:
            height, evidence = message.get("height"), (index, time_s, message)
            if message["type"] == "rolled_back":
                self.check_claim(height >= heights[-1], "a feed undoes no confirmation", evidence)
            elif message["type"] == "confirmed" and height <= len(self.chain):
                block = self.chain[height - 1]
                holds = block.hash == message["hash"] and set(message["ids"]) <= set(block.ids)
                self.check_claim(holds, "a subscription confirms the final block", evidence)
                rows.update((each, height) for each in message["ids"])
                heights.append(height)
        expected = self.chain[heights[-1] - 1].collect_rows([address])
        wrong_rows = {row: rows[row] for row in expected if row[1] >= heights[1] and rows[row] != 1}
        self.check_claim(not wrong_rows, "a subscription confirms each once", wrong_rows)
