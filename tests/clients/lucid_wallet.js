import { Blockfrost, CML, Lucid } from "@lucid-evolution/lucid";

const { NODE_URL, SIGNING_KEY } = process.env;

export function connectLucid(apiPath) {
  return connectProvider(new Blockfrost(NODE_URL + apiPath));
}

export async function connectProvider(provider) {
  const status = await (await fetch(`${NODE_URL}/v1/status`)).json();
  const slotConfig = { zeroTime: status.start_time_ms, zeroSlot: 0, slotLength: status.slot_length_ms };
  const lucid = await Lucid(provider, "Custom", { slotConfig });
  lucid.selectWallet.fromPrivateKey(CML.PrivateKey.from_normal_bytes(Buffer.from(SIGNING_KEY, "hex")).to_bech32());
  return lucid;
}
