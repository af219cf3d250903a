//! The symbols on which the initial model is trained: the usual shapes of Conway transactions.
//!
//! They follow the ledger's CDDL, and hold no data of any chain. The most common shapes come last.

/// Hexadecimal symbols, and these names for a string's head with its marker and operands.
const MACROS: [(&str, &str); 16] = [
    ("new_id", "5820 00"),
    ("id", "5820 01"),
    ("hash", "581c 02"),
    ("repeated_hash", "581c 09 0003"),
    ("signer_hash", "581c 06 00"),
    ("new_address", "5839 05 01 00 02"),
    ("address", "5839 05 01 02 02"),
    ("change_address", "5839 05 01 0600 02"),
    ("script_address", "5839 05 11 02 02"),
    ("enterprise_address", "581d 05 61 02"),
    ("enterprise_change", "581d 05 61 0600"),
    ("enterprise_script", "581d 05 71 02"),
    ("witness", "82 5820 02 5840 00"),
    ("new_witness", "82 5820 00 5840 00"),
    ("metadata_hash", "07 5820 04"),
    ("data_hash", "0b 5820 00"),
];

const TEMPLATES: [&str; 10] = [
    // A delegation with a withdrawal.
    "84 a6 00 81 82 new_id 00 01 81 82 change_address 1a05e3a1c7 02 1a0002a8b1 03 1a0912f4d0
     04 81 83 02 82 00 581c 06 01 hash 05 a1 581d 05 e1 0601 1a0041b2c9
     a1 00 82 new_witness new_witness f5 f6",
    // A mint under a native script, with the metadata of CIP-25.
    "84 a6 00 81 82 id 01 01 82 82 address 82 1a0011b0de a1 hash a1 4a 00 01
     82 change_address 1a00c61f3b 02 1a0003146d 03 1a0913025e metadata_hash
     09 a1 repeated_hash a1 4a 09 0004 01
     a2 00 82 witness witness 01 81 82 01 82 82 00 hash 82 05 1a0a7c1100 f5
     a1 1902d1 a1 7838 02 a1 6a 00 a3 646e616d65 6c 00 65696d616765 7835 00 69 02 69 02",
    // A Plutus spend with a script and a datum as witnesses, and a list of redeemers.
    "84 a9 00 82 82 id 00 82 id 02 01 82 83 script_address 82 1a001e8480 a1 hash a1 48 02 01 5820 07 00
     82 change_address 1a0b31e7f2 02 1a00078c25 03 1a09130b11 08 1a09130701 data_hash
     0d 81 82 id 00 0e 81 signer_hash 10 82 change_address 1a0040f7a3
     a4 00 81 witness 06 81 590a41 02 04 9f d879 9f hash 1a02faf080 d87a 80 ff ff
     05 81 84 00 00 d879 80 82 1a00061a80 1a0bebc200 f5 f6",
    // A settlement with reference scripts, a zero withdrawal and a map of redeemers.
    "84 ac 00 d90102 83 82 id 00 82 id 01 82 new_id 00
     01 83 a2 00 address 01 82 1a001e8480 a1 hash a1 44 4d494c4b 1a0371c2e6
     a3 00 script_address 01 82 1b00000031d4a7b90c a2 repeated_hash a1 44 4d494c4b 1b000002c8e15f7a43 hash a1 5820 02 01
     02 82 01 d818 5879 03 d879 9f d879 9f 40 40 ff d879 9f repeated_hash 44 4d494c4b ff 1b0000000f62c3d815 181e d87a 80 ff
     a2 00 enterprise_change 01 1a1d7c44b6 02 1a000a53d9 03 1a09131422 05 a1 581d 05 f1 02 00 08 1a0913136e
     data_hash 0d d90102 81 82 id 00 0e d90102 81 signer_hash 10 a2 00 enterprise_change 01 1a003cd1f5 11 1a000f7dc6
     12 d90102 82 82 id 00 82 id 00
     a2 00 d90102 81 witness 05 a3 82 00 00 82 d879 80 82 1961a8 1a00895440 82 00 01 82 d87a 80 82 1975d3 1a00a3c7e1
     82 03 00 82 d879 9f 00 9f 01 ff ff 82 1a000f8b3c 1a14d2095f f5 f6",
    // An order with an inline datum and the message of CIP-20.
    "84 a5 00 82 82 id 01 82 id 00 01 82 a3 00 script_address 01 1a0632ea00
     02 82 01 d818 58b4 03 d879 9f d879 9f d879 9f signer_hash ff d879 9f d879 9f d879 9f hash ff ff ff ff d87a 80
     d879 9f hash 5820 02 ff 1a05f5e100 1a00e2b7c4 d879 80 1a001e8480 ff
     82 change_address 82 1a12a9c35d a2 hash a1 45 02b61f7a90 1903e8 hash a2 4c 02 01 4c 00 01
     02 1a00031f8d 03 1a09131d75 metadata_hash a1 00 81 witness f5 a1 1902a2 a1 636d7367 81 75 02",
    "84 a5 00 d90102 81 82 id 00 01 82 a3 00 enterprise_script 01 82 1a003d0900 a1 hash a1 43 6a7b21 1864
     02 82 01 d818 5828 03 d879 83 signer_hash 1a0098c4d2 00 a2 00 enterprise_change 01 1a08d15e27
     02 1a0002e3f5 03 1a091322c8 metadata_hash a1 00 d90102 81 witness f5 d90103 a1 00 a1 1902a2 a1 636d7367 81 6e 02",
    // Payments.
    "84 a4 00 81 82 new_id 00 01 82 82 enterprise_address 1a00989680 82 enterprise_change 1a3a6c52e9
     02 1a00028785 03 1a09132a04 a1 00 81 witness f5 f6",
    "84 a4 00 d90102 82 82 id 00 82 id 01 01 82 a2 00 new_address 01 1a004c4b40 a2 00 change_address 01 1a01f7d39a
     02 1a00029b4d 03 1a091331b7 a1 00 d90102 82 new_witness witness f5 f6",
    "84 a4 00 83 82 id 01 82 id 00 82 id 00 01 82 82 address 82 1a0012378e a1 hash a1 44 7c15d2a6 1a00b8e461
     82 change_address 82 1a0473ab1c a1 repeated_hash a1 44 7c15d2a6 1b00000001c59e0f37
     02 1a0002b67d 03 1a09133840 a1 00 81 witness f5 f6",
    "84 a4 00 81 82 id 01 01 82 82 address 1a01312d00 82 change_address 1a0e86f0b3
     02 1a000290cd 03 1a09133f9b a1 00 81 witness f5 f6",
];

pub fn iter_symbols() -> impl Iterator<Item = u8> {
    let words = TEMPLATES.into_iter().flat_map(str::split_whitespace);
    let words = words.flat_map(|word| {
        let expansion = MACROS.iter().find(|(name, _)| *name == word);
        expansion.map_or(word, |(_, text)| text).split_whitespace()
    });
    words.flat_map(|word| const_hex::decode(word).unwrap_or_default())
}
