import { BlockfrostProvider, MeshWallet } from "@meshsdk/core";

const { NODE_URL, SIGNING_KEY } = process.env;

export async function connectMesh(apiPath) {
  const provider = new BlockfrostProvider(NODE_URL + apiPath);
  const wallet = new MeshWallet({ networkId: 0, fetcher: provider, submitter: provider, key: { type: "cli", payment: `5820${SIGNING_KEY}` } });
  await wallet.init();
  const address = await wallet.getChangeAddress("enterprise");
  async function submitTransaction(builder) {
    const unsigned = await builder.changeAddress(address).selectUtxosFrom(await provider.fetchAddressUTxOs(address)).complete();
    return wallet.submitTx(await wallet.signTx(unsigned));
  }
  return { provider, address, submitTransaction };
}
