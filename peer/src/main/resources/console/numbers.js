// Numbers as they are typed, and as their columns will keep them. Only a REAL is ever read as a JavaScript number.
const NUMBER = /^(-?)(\d+)(?:\.(\d+))?(?:e([-+]?\d+))?$/i;

export const isNumber = typed => NUMBER.test(typed);

export const scaleOf = column => Number(column.type.match(/^DECIMAL\(\d+,(\d+)\)/)?.[1]);

/** One spelling for each number: its digits without zeros at their ends, and how many of them are `decimals`. */
function exact(number) {
  const [, sign, whole, fraction = '', exponent = 0] = NUMBER.exec(number);
  const long = (whole + fraction).replace(/^0+/, '');
  const digits = long.replace(/(?<!0)0+$/, '');
  return {sign, digits, decimals: digits ? fraction.length - exponent - (long.length - digits.length) : 0};
}

/** The number that the column would keep instead of this one, or null if it keeps this one or none. */
export function rounded(number, column) {
  const {sign, digits, decimals} = exact(number);
  if (column.type === 'REAL') {
    const nearest = String(Number(number));
    return isNumber(nearest) && exact(nearest).digits !== digits ? nearest : null;
  }
  const scale = scaleOf(column);
  if (!(decimals > scale)) return null;
  const kept = digits.length - (decimals - scale);
  const units = BigInt(digits.slice(0, Math.max(0, kept))) + (digits[kept] >= '5' ? 1n : 0n);
  const spelt = String(units).padStart(scale + 1, '0');
  return (units ? sign : '') + (scale ? `${spelt.slice(0, -scale)}.${spelt.slice(-scale)}` : spelt);
}
