//! Conway transactions, the UTxO set, stake and the state hash.
