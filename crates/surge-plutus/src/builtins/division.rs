//! Long division whose time is proportional to its price: the quotient's size times the divisor's.
//!
//! Beyond 64 words, `num-bigint` pads the divisor to the dividend's size, so that even a quotient
//! of one word costs several multiplications of that size.
#![expect(
    clippy::arithmetic_side_effects,
    reason = "the divisor is not 0, and no estimate exceeds the quotient"
)]

use num_bigint::{BigInt, BigUint, Sign};
use num_integer::Integer;

/// `num-bigint` uses schoolbook division for a divisor of up to this size.
const MAX_SHORT_DIVISOR_BITS: u64 = 4_096;
/// The 32-bit digits of the quotient that one step computes. Its estimate has a short divisor.
const DIGITS_PER_STEP: usize = 64;

/// Returns the quotient, rounded toward 0, and the remainder. `divisor` must not be 0.
pub fn divide_truncating(dividend: &BigInt, divisor: &BigInt) -> (BigInt, BigInt) {
    let (quotient, remainder) = divide_magnitudes(dividend.magnitude(), divisor.magnitude());
    (
        BigInt::from_biguint(dividend.sign() * divisor.sign(), quotient),
        BigInt::from_biguint(dividend.sign(), remainder),
    )
}

/// Returns the quotient, rounded down, and the remainder. `divisor` must not be 0.
pub fn divide_flooring(dividend: &BigInt, divisor: &BigInt) -> (BigInt, BigInt) {
    let (quotient, remainder) = divide_truncating(dividend, divisor);
    match remainder.sign() * divisor.sign() {
        Sign::Minus => (quotient - 1, remainder + divisor),
        _ => (quotient, remainder),
    }
}

fn divide_magnitudes(dividend: &BigUint, divisor: &BigUint) -> (BigUint, BigUint) {
    const STEP_BITS: usize = 32 * DIGITS_PER_STEP;
    if divisor.bits() <= MAX_SHORT_DIVISOR_BITS || dividend < divisor {
        return dividend.div_rem(divisor);
    }
    let step_count = (dividend.bits() - divisor.bits()) as usize / STEP_BITS;
    let mut remainder = dividend >> (step_count * STEP_BITS);
    let leading_digits = reduce_remainder(&mut remainder, divisor);
    // Each step replaces digits of the dividend with those of the quotient.
    let mut digits = Vec::from_iter(
        dividend
            .iter_u32_digits()
            .take(step_count * DIGITS_PER_STEP),
    );
    for chunk in digits.rchunks_mut(DIGITS_PER_STEP) {
        remainder = (remainder << STEP_BITS) + BigUint::from_slice(chunk);
        let quotient = reduce_remainder(&mut remainder, divisor);
        let mut quotient_digits = quotient.iter_u32_digits();
        chunk.fill_with(|| quotient_digits.next().unwrap_or(0));
    }
    digits.extend(leading_digits.iter_u32_digits());
    (BigUint::new(digits), remainder)
}

/// Reduces `remainder` modulo a long `divisor`, and returns the quotient, which must fit one step.
fn reduce_remainder(remainder: &mut BigUint, divisor: &BigUint) -> BigUint {
    // With 64 more bits of the divisor than the quotient has, the estimate is at most 1 too low.
    let quotient_bits = remainder.bits().saturating_sub(divisor.bits());
    let shift = divisor.bits() - quotient_bits - 64;
    let mut quotient = (&*remainder >> shift) / ((divisor >> shift) + 1u8);
    *remainder -= &quotient * divisor;
    if *remainder >= *divisor {
        *remainder -= divisor;
        quotient += 1u8;
    }
    quotient
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_equal_those_of_the_library() {
        let mut operands = Vec::new();
        for bit_count in [
            1, 64, 4_096, 4_097, 4_160, 6_144, 6_145, 6_146, 8_193, 20_000,
        ] {
            let power: BigInt = BigInt::from(1) << bit_count;
            let irregular = BigInt::from(3).pow(bit_count) % &power;
            operands.extend([&power - 1, -&power, power + 1, -&irregular, irregular]);
        }
        for left in &operands {
            for divisor in &operands {
                let product = left * divisor;
                for dividend in [left, &(&product - 1), &product, &(&product + 1)] {
                    assert_eq!(
                        divide_truncating(dividend, divisor),
                        dividend.div_rem(divisor)
                    );
                    assert_eq!(
                        divide_flooring(dividend, divisor),
                        dividend.div_mod_floor(divisor)
                    );
                }
            }
        }
    }
}
