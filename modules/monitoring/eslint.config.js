import js from "@eslint/js";

const MARKUP_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  js.configs.recommended,
  {
    rules: {
      // tsc checks names, and knows the browser's globals.
      "no-undef": "off",
      "no-restricted-properties": [
        "error",
        ...MARKUP_PROPERTIES.map((property) => ({ property, message: "Node names must stay text; use dom.js." })),
      ],
      eqeqeq: "error",
      "prefer-const": "error",
    },
  },
];
