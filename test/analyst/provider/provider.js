// Runs oidc-provider, a certified OpenID Connect server, over TLS on loopback. It prints its issuer when it listens.
// Usage: node provider.js CERTIFICATE_AND_KEY_PEM REDIRECT_URI...
// A login such as "mia+managers+south" is the user mia in two groups. Every password is accepted.

import { generateKeyPairSync } from 'node:crypto';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:https';
import Provider from 'oidc-provider';

const [pemPath, ...redirectURIs] = process.argv.slice(2);
const server = createServer({ cert: readFileSync(pemPath), key: readFileSync(pemPath) }).listen(0, '127.0.0.1');
await once(server, 'listening');

const redirects = { redirect_uris: redirectURIs, post_logout_redirect_uris: redirectURIs };
const provider = new Provider(`https://127.0.0.1:${server.address().port}`, {
  clients: [
    { client_id: 'public', token_endpoint_auth_method: 'none', ...redirects },
    { client_id: 'confidential', client_secret: 'secret', ...redirects },
    { client_id: 'report-job', client_secret: 'secret', grant_types: ['client_credentials'], response_types: [] },
  ],
  jwks: { keys: [generateKeyPairSync('rsa', { modulusLength: 2048 }).privateKey.export({ format: 'jwk' })] },
  pkce: { required: () => true },
  claims: { email: ['email'], profile: ['groups'] },
  conformIdTokenClaims: false, // Puts those claims into the ID token.
  findAccount(_, accountId) {
    const [name, ...groups] = accountId.split('+');
    return { accountId, claims: () => ({ sub: accountId, email: `${name}@example.com`, groups }) };
  },
  extraTokenClaims: () => ({ groups: 'managers' }),
  features: {
    clientCredentials: { enabled: true },
    resourceIndicators: {
      getResourceServerInfo: (context, audience) => ({
        audience,
        scope: 'brief',
        accessTokenFormat: 'jwt',
        accessTokenTTL: context.oidc.params.scope === 'brief' ? 2 : 600,
      }),
    },
  },
});
server.on('request', provider.callback());
console.log(`issuer ${provider.issuer}`);
