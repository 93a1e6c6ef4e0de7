openapi: 3.1.0
info: {title: tenantshift data API, version: "1"}
security: [{bearer: []}]
paths:
  /v1/tenants/{tenant}/tables/{table}/rows/{key}:
    parameters:
      - {name: tenant, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
      - {name: table, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
      - name: key
        in: path
        required: true
        description: Percent-encoded text of up to 1,024 bytes after decoding, so fewer characters outside ASCII.
        schema: {type: string, minLength: 1, maxLength: 1024}
    get:
      summary: Read a row.
      responses:
        "200":
          description: The row's bytes, with its version in `ETag`.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Write a row of up to 1 MiB. The first write to a table creates it.
      parameters: &preconditions
        - {name: If-Match, in: header, schema: {type: string}, example: '"7"'}
        - {name: If-None-Match, in: header, schema: {enum: ["*"]}}
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses: &write-responses
        "204": {description: The change is durable.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a row.
      parameters: *preconditions
      responses: *write-responses
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  schemas:
    Name: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,47}$"}
  responses:
    Error:
      description: The request was not applied, unless the status is 504.
      content:
        application/json:
          schema:
            type: object
            required: [code, message, retryable]
            properties:
              code: {type: string}
              message: {type: string}
              retryable: {type: boolean}
