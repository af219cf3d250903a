// Prints the number of outputs that Mesh lists for an address.
import { BlockfrostProvider } from "@meshsdk/core";

const provider = new BlockfrostProvider(`${process.env.NODE_URL}/api/v0`);
console.log((await provider.fetchAddressUTxOs(process.env.ADDRESS)).length);
